import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { Chain } from '../src/client/chain.js';
import type { ChannelEndpoint } from '../src/client/channel-endpoint.js';
import type { ChainEntry, ChainFormat } from '../src/client/entries.js';
import { struct } from '../src/encoding/codec.js';
import { u64 } from '../src/encoding/primitives.js';

const LINE_LENGTH = 3000;
const FORMAT = {
  path: '/credits',
  recordCodec: struct({ sequence: u64 }),
  verifyRecord: (_: unknown, { sequence }: { sequence: bigint }) =>
    Promise.resolve({ sequence, time: new Date() }),
} as unknown as ChainFormat<unknown, ChainEntry>;

/** Opens a stream whose node sends `lineCount` lines, one a chunk, and then throws `error` or stays silent. */
function openStream(lineCount: number, error?: Error) {
  const counters = { sentCount: 0, writeCount: 0, isClosed: false };
  const endpoint = {
    nodes: { canStream: true },
    network: {},
    access: {},
    runCall: (_: unknown, run: () => unknown) => run(),
    readPage: () => Promise.resolve({ records: [], headSequence: 0n }),
    async *streamChunks(_: string, signal: AbortSignal) {
      try {
        while (counters.sentCount < lineCount)
          yield Buffer.from(`${`{"sequence":"${++counters.sentCount}"}`.padEnd(LINE_LENGTH)}\n`);
        if (error) throw error;
        await new Promise((resolve) => signal.addEventListener('abort', resolve));
      } finally {
        counters.isClosed = true;
      }
    },
  } as unknown as ChannelEndpoint;
  const chain = new Chain(endpoint, FORMAT, (entries) => {
    counters.writeCount++;
    return setImmediate(entries);
  });
  return { stream: chain.stream(), counters };
}

test('a stream stores the entries that arrive during one write with the next', async () => {
  const { stream, counters } = openStream(3000);
  for (let sequence = 1n; sequence <= 3000n; sequence++)
    assert.equal((await stream.next()).value?.sequence, sequence);
  await stream.return();
  await setImmediate();

  assert.ok(counters.writeCount <= 10, `${counters.writeCount} writes`);
  assert.equal(counters.isClosed, true);
});

test('a stream whose consumer pauses stops reading, and closes on return', async () => {
  const { stream, counters } = openStream(10_000);
  await stream.next();
  await setImmediate();
  assert.ok(counters.sentCount * LINE_LENGTH < 5_000_000, `${counters.sentCount} lines`);

  await stream.return();
  await setImmediate();
  assert.equal(counters.isClosed, true);
});

test('a stream yields the entries before an error, and then throws it', async () => {
  const error = new Error('rejected');
  const { stream } = openStream(50, error);
  const sequences: bigint[] = [];

  await assert.rejects(async () => {
    for await (const { sequence } of stream) sequences.push(sequence);
  }, error);
  assert.equal(sequences.length, 50);
});
