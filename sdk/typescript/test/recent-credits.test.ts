import assert from 'node:assert/strict';
import { mkdtemp, readdir, rm, stat } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import type { Credit } from '../src/client/entries.js';
import type { Network } from '../src/client/network.js';
import { CreditRecord, MemoryStore, StoreError, type WalletStore } from '../src/index.js';
import { FileStore } from '../src/node/index.js';
import { formatEvidenceFile, parseEvidenceFile } from '../src/wallet/evidence-file.js';
import { ChannelExit } from '../src/wallet/exit.js';
import { WalletState } from '../src/wallet/wallet-state.js';
import { vectors } from './support/fixtures.js';

const TEMPLATE = CreditRecord.fromJson(vectors.credit_record);

/** The credit `sequence` is in the block of that height. */
function createCredit(sequence: number): Credit {
  const { state, inclusion } = TEMPLATE.credit;
  const { block } = inclusion;
  const credit = {
    ...TEMPLATE.credit,
    state: { ...state, opening: { ...state.opening, creditSequence: BigInt(sequence) } },
    inclusion: { ...inclusion, block: { ...block, header: { ...block.header, height: BigInt(sequence) } } },
  };
  return { record: { ...TEMPLATE, credit } } as Credit;
}

const listSequences = (from: number, to: number): number[] =>
  Array.from({ length: to - from + 1 }, (_, index) => from + index);

const addCredits = (state: WalletState, from: number, to: number): Promise<void> =>
  state.acceptEntries([], listSequences(from, to).map(createCredit));

async function openState(store: WalletStore): Promise<WalletState> {
  const network = {
    genesis: { zones: [], blockIntervalMillis: 2000 },
    getKnownHead: () => undefined,
    fetchHead: () => Promise.resolve(),
  };
  const { channel } = TEMPLATE.credit.state;
  const { networkId } = TEMPLATE.credit.inclusion.block.header;
  const state = new WalletState(store, networkId, channel, network as unknown as Network);
  await state.load();
  return state;
}

async function listExportedSequences(state: WalletState): Promise<number[]> {
  const { credits = [], evidence } = parseEvidenceFile(await formatEvidenceFile(state));
  return [...credits, evidence.credit].map((record) => Number(record?.credit.state.opening.creditSequence));
}

async function openDirectory(context: TestContext): Promise<{ directory: string; store: FileStore }> {
  const directory = await mkdtemp(join(tmpdir(), 'nereid-credits-'));
  const store = await FileStore.open(directory);
  context.after(async () => {
    await store.close();
    await rm(directory, { recursive: true });
  });
  return { directory, store };
}

const listSegmentFiles = async (directory: string): Promise<string[]> =>
  (await readdir(directory)).filter((name) => name.startsWith('credits-')).sort();

test('a store without segments retains every credit above the books', async () => {
  const store = new MemoryStore();
  await addCredits(await openState(store), 1, 10_050);
  assert.deepEqual(await listExportedSequences(await openState(store)), listSequences(1, 10_050));
});

test('segments retain every credit above the books, and bound the document and the memory', async (context) => {
  const { directory, store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 9001, 10_050);
  assert.deepEqual(state.getCredits().findLastGap(), { from: 1n, to: 9000n });
  await addCredits(state, 1, 9500);

  const reopened = await openState(store);
  assert.equal(reopened.getCredits().findLastGap(), undefined);
  assert.equal(reopened.getCredits().records.length, 50);
  assert.ok((await stat(join(directory, 'state.json'))).size < 500_000);
  assert.deepEqual(await listExportedSequences(reopened), listSequences(1, 10_050));
});

test('books delete the segments before the covered credit', async (context) => {
  const { directory, store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 1, 3100);
  state.getCredits().raiseBooksHeight(1500n);
  await state.save();

  assert.deepEqual(await listSegmentFiles(directory), ['credits-1.json', 'credits-2.json']);
  assert.deepEqual(await listExportedSequences(state), listSequences(1500, 3100));
  assert.equal((await openState(store)).getCredits().findLastGap(), undefined);
});

test('a failed write leaves the segments of the stored document', async (context) => {
  const { store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 1, 1100);
  context.mock.method(store, 'save', () => Promise.reject(new Error('disk full')));
  state.getCredits().raiseBooksHeight(1050n);
  await assert.rejects(addCredits(state, 1101, 2200), StoreError);

  assert.deepEqual(await listExportedSequences(await openState(store)), listSequences(1, 1100));
});

test('a missing segment becomes a gap, and the other credits are exported', async (context) => {
  const { store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 1, 2100);
  await store.segments.delete(0);

  assert.deepEqual(await listExportedSequences(state), listSequences(1001, 2100));
  assert.deepEqual(state.getCredits().findLastGap(), { from: 1n, to: 1000n });
});

test('a damaged segment becomes a gap, and its file stays', async (context) => {
  const { directory, store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 1, 2100);
  await store.segments.save(0, `\0${await store.segments.load(0)}`);

  assert.deepEqual(await listExportedSequences(state), listSequences(1001, 2100));
  assert.deepEqual(state.getCredits().findLastGap(), { from: 1n, to: 1000n });
  await state.save();
  assert.deepEqual(await listSegmentFiles(directory), ['credits-0.json', 'credits-1.json']);
});

test('a refresh for an export reads the credits of a missing segment again', async (context) => {
  const { store } = await openDirectory(context);
  const state = await openState(store);
  await addCredits(state, 1, 2100);
  await store.segments.delete(0);
  const getPage = async ({ from, limit }: { from: bigint; limit: number }) => {
    const entries = listSequences(Number(from), Number(from) + limit - 1).map(createCredit);
    await state.acceptEntries([], entries);
    return { entries };
  };
  const exit = new ChannelExit({
    network: {
      timeoutMillis: 1000,
      runCall: (_: unknown, call: (signal: AbortSignal) => unknown) => call(new AbortController().signal),
      getZone: () => ({}),
      fetchHead: () => Promise.resolve(),
    },
    channel: { getEvidence: () => Promise.resolve(), credits: { getPage } },
    keyChannels: { listStaleChannels: () => [] },
    state,
  } as unknown as ConstructorParameters<typeof ChannelExit>[0]);

  await exit.refreshEvidence({});

  assert.deepEqual(await listExportedSequences(state), listSequences(1, 2100));
});

test('a damaged segment that still parses becomes a gap', async (context) => {
  const { store } = await openDirectory(context);
  await addCredits(await openState(store), 1, 2100);
  const content = (await store.segments.load(1)) as string;
  const damaged = content.replace(/(?<="signature":")./, (digit) => (digit === '0' ? '1' : '0'));
  assert.notEqual(damaged, content);
  await store.segments.save(1, damaged);
  const state = await openState(store);

  await state.removeUnusableSegments();

  assert.deepEqual(state.getCredits().findLastGap(), { from: 1001n, to: 2000n });
});
