// A wallet's calls end at their timeout, at their signal, and when the wallet is closed.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { MemoryStore, type Nereid, Receipt, SigningKey, TimeoutError, type Wallet } from '../src/index.js';
import { createClient, createCreditPage, createStream, findEvidence } from './support/fake-network.js';
import { evidenceVectors, vectors } from './support/fixtures.js';

const receipt = Receipt.fromJson(findEvidence('a receipt at recipient_live'));
/** Far above the delay of an abort, and below the calls' own timeouts. */
const testOptions = { timeout: 60_000 };
const callOptions = { timeoutMillis: 90_000 };

const openRecipient = (nereid: Nereid): Promise<Wallet> =>
  nereid.openWallet({
    key: SigningKey.fromSeed(vectors.recipient_seed as string),
    zone: 1,
    store: new MemoryStore(),
  });

const calls: Record<string, (wallet: Wallet) => Promise<unknown>> = {
  deposit: (wallet) => wallet.deposit({ amount: 700n, reference: 'top-up' }, callOptions),
  exit: (wallet) => wallet.exit(callOptions),
  findExit: (wallet) => wallet.findExit(callOptions),
  waitForExit: (wallet) => wallet.waitForExit(callOptions),
  getBalance: (wallet) => wallet.getBalance(callOptions),
  getPage: (wallet) => wallet.credits.getPage(callOptions),
  revokeDelegate: (wallet) => wallet.revokeDelegate(SigningKey.generate().publicKey, callOptions),
};

for (const [name, call] of Object.entries(calls)) {
  test(`close() ends ${name}, which then sends no request`, testOptions, async () => {
    const signals: AbortSignal[] = [];
    const wallet = await openRecipient(
      createClient(async (_, signal) => {
        signals.push(signal);
        await once(signal, 'abort');
        throw new Error('aborted');
      }),
    );
    const rejection = assert.rejects(call(wallet), TimeoutError);
    while (signals.length === 0) await setImmediate();

    await wallet.close();

    assert.deepEqual(
      signals.filter(({ aborted }) => !aborted),
      [],
    );
    const requestCount = signals.length;
    await rejection;
    await assert.rejects(call(wallet), /the wallet is closed/);
    assert.equal(signals.length, requestCount);
  });
}

test('close() ends an open stream', testOptions, async () => {
  const wallet = await openRecipient(
    createClient(({ pathname }) => (pathname.endsWith('/stream') ? createStream() : createCreditPage())),
  );
  const states: boolean[] = [];
  const stream = wallet.credits.stream({
    onConnectionChange: ({ isConnected }) => {
      states.push(isConnected);
      if (isConnected) void wallet.close();
    },
  });
  assert.equal((await stream.next()).done, true);
  assert.equal(states.at(-1), true);
});

test("a refund's timeout and signal cover the verification of its receipt", testOptions, async () => {
  const paths: string[] = [];
  let releaseHead!: (response: Response) => void;
  const head = new Promise<Response>((resolve) => (releaseHead = resolve));
  const wallet = await openRecipient(
    createClient(({ pathname }) => {
      paths.push(pathname);
      return head;
    }),
  );

  const results = await Promise.all([
    wallet.refund({ receipt }, { timeoutMillis: 50 }),
    wallet.refund({ receipt, amount: 1n, key: 'part' }, { signal: AbortSignal.timeout(50) }),
  ]);
  releaseHead(Response.json(evidenceVectors.heads.recipient_live));

  assert.deepEqual(
    results.map(({ status }) => status),
    ['not_sent', 'not_sent'],
  );
  assert.deepEqual(paths, ['/v1/ledger/head']);
  await wallet.close();
});
