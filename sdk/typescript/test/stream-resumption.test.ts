import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encodeVersioned } from '../src/encoding/codec.js';
import { type Fetch, Nereid, SigningKey } from '../src/index.js';
import { CreditPage } from '../src/protocol/api-types.js';
import { evidenceVectors } from './support/fixtures.js';

const topology = {
  nodes: ['ledger', 'watchtower-0'].map((name) => ({ name, url: `http://${name}` })),
  zone_watchtowers: [['watchtower-0'], ['watchtower-0']],
  gateways: ['a', 'b', 'c'].map((name) => ({ url: `http://${name}`, stream_url: `http://streams-${name}` })),
};

test("a gateway's broken stream reopens at the next one after a random delay, without a page", async (context) => {
  context.mock.method(Math, 'random', () => 0.25);
  const controller = new AbortController();
  const requests: { host: string; time: number }[] = [];
  const fetch: Fetch = (url) => {
    const { host } = new URL(url);
    requests.push({ host, time: performance.now() });
    if (!host.startsWith('streams-'))
      return Promise.resolve(new Response(encodeVersioned(CreditPage, { records: [], headSequence: 0n })));
    if (host === 'streams-a')
      return Promise.resolve(
        new Response(new ReadableStream({ pull: (body) => body.error(new Error('reset')) }), {
          headers: { 'content-type': 'application/x-ndjson' },
        }),
      );
    if (host === 'streams-c') controller.abort();
    return Promise.reject(new Error('connection refused'));
  };
  const nereid = new Nereid({ genesis: evidenceVectors.genesis, topology }, { fetch });
  const { credits } = nereid.getChannel({ key: SigningKey.generate(), zone: 0 });

  assert.equal((await credits.stream({ signal: controller.signal }).next()).done, true);

  assert.deepEqual(
    requests.map(({ host }) => host),
    ['a', 'streams-a', 'streams-b', 'streams-c'],
  );
  const getDelayMillis = (index: number) =>
    (requests[index]?.time ?? NaN) - (requests[index - 1]?.time ?? NaN);
  // A quarter of 2 s and of 5 s, less the timers' resolution.
  assert.ok(getDelayMillis(2) >= 450, `the first delay is ${getDelayMillis(2)} ms`);
  assert.ok(getDelayMillis(3) >= 1200, `the second delay is ${getDelayMillis(3)} ms`);
});
