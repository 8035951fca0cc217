import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FRAMES_MEDIA_TYPE, StreamSplitter } from '../src/client/stream-splitter.js';
import { SigningKey } from '../src/index.js';
import { createClient, createCreditPage } from './support/fake-network.js';

const createFrame = (intervalSeconds: number, ...page: number[]) =>
  Uint8Array.of(0, 0, 0, page.length + 1, intervalSeconds, ...page);

test('frames give the same pages however they are split into chunks', () => {
  const bytes = Uint8Array.of(...createFrame(35, 1, 10), ...createFrame(4), ...createFrame(1, 2, 0, 10));
  for (let size = 1; size <= bytes.length; size++) {
    const splitter = new StreamSplitter();
    const pages = [];
    for (let offset = 0; offset < bytes.length; offset += size)
      pages.push(...splitter.splitChunk(bytes.subarray(offset, offset + size)));
    assert.deepEqual(pages, [Uint8Array.of(1, 10), Uint8Array.of(2, 0, 10)]);
    assert.equal(splitter.timeoutMillis, 3000);
  }
});

test('a frame above the limit is refused before it is buffered', () => {
  assert.throws(() => new StreamSplitter().splitChunk(Uint8Array.of(0, 16, 0, 1)), /has 1048577 bytes/);
});

test('a busy stream is reopened within seconds of a missed frame', async (context) => {
  context.mock.method(Math, 'random', () => 0);
  const controller = new AbortController();
  const openTimes: number[] = [];
  const nereid = createClient(({ host }) => {
    if (host !== 'streams') return createCreditPage();
    if (openTimes.push(performance.now()) === 2) controller.abort();
    return new Response(new ReadableStream({ start: (body) => body.enqueue(createFrame(1)) }), {
      headers: { 'content-type': FRAMES_MEDIA_TYPE },
    });
  });
  const { credits } = nereid.getChannel({ key: SigningKey.generate(), zone: 0 });

  assert.equal((await credits.stream({ signal: controller.signal }).next()).done, true);

  const silenceMillis = (openTimes[1] ?? NaN) - (openTimes[0] ?? NaN);
  assert.ok(silenceMillis >= 2900 && silenceMillis < 20_000, `the stream waited ${silenceMillis} ms`);
});
