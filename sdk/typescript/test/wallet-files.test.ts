import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  formatKeyFile,
  formatSeedPhrase,
  MemoryStore,
  Nereid,
  parseKeyFile,
  parseSeedPhrase,
  ReferenceConflictError,
  SigningKey,
} from '../src/index.js';
import { readJson } from './support/fixtures.js';

/** Written by the first release, after one final payment and one that got no answer. */
const released = readJson('sdk/typescript/test/fixtures/store-version-1.json') as {
  client: unknown;
  seed: string;
  recipient: string;
  document: string;
};
const nereid = new Nereid(released.client, { fetch: () => Promise.reject(new Error('offline')) });

async function openStoredWallet(document: string) {
  const store = new MemoryStore();
  await store.save(document);
  return {
    store,
    wallet: await nereid.openWallet({ key: SigningKey.fromSeed(released.seed), zone: 0, store }),
  };
}

test('a store of version 1 opens with its evidence and its unresolved payment', async () => {
  const { recipient } = released;
  const first = await openStoredWallet(released.document);
  await first.wallet.createInvoice({ amount: 1n, reference: 'rewrites the store' });
  const second = await openStoredWallet((await first.store.load()) ?? '');
  for (const { wallet } of [first, second]) {
    assert.equal(wallet.getStoredBalance(), 900n);
    assert.deepEqual(wallet.listUnresolvedPayments(), [
      { recipient, amount: 30n, reference: 'in-doubt', status: 'unknown' },
    ]);
    assert.equal((await wallet.getPayment({ recipient, reference: 'paid' })).status, 'final');
  }
});

test('offline, another amount for an unresolved reference is a conflict', async () => {
  const { wallet } = await openStoredWallet(released.document);
  const pay = (amount: bigint) =>
    wallet.pay({ recipient: released.recipient, amount, reference: 'in-doubt' }, { timeoutMillis: 100 });
  await assert.rejects(pay(3n), ReferenceConflictError);
  assert.equal((await pay(30n)).status, 'unknown');
});

test('a store of a later version is refused', async () => {
  await assert.rejects(
    openStoredWallet(released.document.replace('"version":1', '"version":4')),
    /store\.version: expected 1 to 3, got 4/,
  );
});

test('a seed phrase detects a mistyped, swapped or missing word', () => {
  const words = [...Array<string>(23).fill('abandon'), 'art'];
  const key = SigningKey.fromSeed('00'.repeat(32));
  assert.equal(formatSeedPhrase(key), words.join(' '));
  assert.equal(parseSeedPhrase(` ${words.join('\n').toUpperCase()} `).publicKey, key.publicKey);
  assert.throws(() => parseSeedPhrase(words.with(2, 'abandn').join(' ')), /word 3 is not/);
  assert.throws(() => parseSeedPhrase(words.with(2, 'ability').join(' ')), /checksum is wrong/);
  assert.throws(() => parseSeedPhrase(words.slice(1).join(' ')), /expected 24 or 25 words, got 23/);
});

test('keys agree with the shared vectors', async () => {
  const { keys, invalid } = readJson('test-vectors/keys.json') as {
    keys: { key_file: { home_zone?: number }; phrase: string }[];
    invalid: { content: unknown; error: string }[];
  };
  for (const { key_file: keyFile, phrase } of keys) {
    const { key, zone = -1, networkId = '' } = await parseKeyFile(JSON.stringify(keyFile));
    assert.deepEqual(JSON.parse(await formatKeyFile({ key, zone, networkId })), keyFile);
    assert.equal(formatSeedPhrase(key), phrase);
    assert.equal(parseSeedPhrase(phrase).publicKey, key.publicKey);
    assert.equal(parseSeedPhrase(phrase).homeZone, keyFile.home_zone);
  }
  for (const { content, error } of invalid)
    await assert.rejects(
      parseKeyFile(typeof content === 'string' ? content : JSON.stringify(content)),
      new RegExp(error),
    );
});

test('a key with a home zone exports no seed, and a wallet cannot revoke its own key', async () => {
  const key = SigningKey.generate({ homeZone: 1 });
  assert.throws(() => key.exportSeed(), /use formatSeedPhrase/);
  const wallet = await nereid.openWallet({ key, store: new MemoryStore() });
  assert.equal(wallet.zone, 1);
  await assert.rejects(wallet.revokeDelegate(key.publicKey), /create a new wallet/);
});

test('a key is read from each of its formats, and no error quotes the seed', async () => {
  const key = SigningKey.generate();
  const seed = key.exportSeed();
  const keyFile = await formatKeyFile({ key, zone: 1, networkId: nereid.networkId });
  for (const content of [keyFile, `${seed}\n`, formatSeedPhrase(key), JSON.stringify({ version: 1, seed })])
    assert.equal((await parseKeyFile(content)).key.publicKey, key.publicKey);
  assert.equal((await parseKeyFile(keyFile)).zone, 1);
  const otherSeed = SigningKey.generate().exportSeed();
  for (const content of [
    keyFile.slice(0, -2),
    keyFile.replace(seed, otherSeed),
    keyFile.replace(seed, `${seed}0`),
  ]) {
    await assert.rejects(
      parseKeyFile(content),
      (error) => !String(error).includes(seed.slice(0, 8)) && !String(error).includes(otherSeed.slice(0, 8)),
    );
  }
});
