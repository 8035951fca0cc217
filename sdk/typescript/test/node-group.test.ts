import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Fetch } from '../src/client/http.js';
import { NodeGroup } from '../src/client/node-group.js';

/** Answers from a table, ignores the request's signal, and records the URLs. */
function createGroup(responses: Record<string, () => Response>) {
  const requestedUrls: string[] = [];
  const fetch: Fetch = (url) => {
    requestedUrls.push(url);
    return Promise.resolve(responses[url]?.() ?? new Response('unexpected URL', { status: 400 }));
  };
  return { group: new NodeGroup({ listUrls: () => Object.keys(responses) }, fetch), requestedUrls };
}

const createRedirect = (leaderUrl: string) =>
  Response.json(
    { code: 'not_leader', message: '', outcome_known: false, retry_after_millis: 0, leader_url: leaderUrl },
    { status: 503 },
  );
const keepBytes = (body: Uint8Array) => body;
const request = { path: '', signal: undefined, idleTimeoutMillis: 50 };

test('a request follows only a configured leader, and later ones start there', async () => {
  const { group, requestedUrls } = createGroup({
    a: () => createRedirect('unlisted'),
    b: () => createRedirect('d'),
    c: () => new Response('follower'),
    d: () => new Response('leader'),
  });
  await group.fetchValue(keepBytes, request);
  await group.fetchValue(keepBytes, request);
  assert.deepEqual(requestedUrls, ['a', 'b', 'd', 'd']);
});

test('a node is skipped if its proxy fails or its body stalls', async () => {
  let isCancelled = false;
  const { group } = createGroup({
    a: () => new Response('<h1>Bad Gateway</h1>', { status: 502 }),
    b: () => new Response(new ReadableStream({ cancel: () => void (isCancelled = true) })),
    c: () => new Response(Uint8Array.of(7)),
  });
  assert.deepEqual(await group.fetchValue(keepBytes, request), Uint8Array.of(7));
  assert.ok(isCancelled);
});

test('a timeout during a retry names the failure that caused the retry', async () => {
  const controller = new AbortController();
  const { group } = createGroup({
    a: () => new Response('', { status: 502 }),
    b: () => {
      controller.abort();
      return new Response('too late');
    },
  });
  await assert.rejects(group.fetchValue(keepBytes, { ...request, signal: controller.signal }), /HTTP 502/);
});

test('calls with short timeouts leave a silent node', async () => {
  const controller = new AbortController();
  const fetch: Fetch = async (url) => {
    if (url === 'working') return new Response(Uint8Array.of(7));
    await sleep(1100);
    controller.abort();
    throw new Error('aborted');
  };
  const group = new NodeGroup({ listUrls: () => ['silent', 'working'] }, fetch);
  await assert.rejects(group.fetchValue(keepBytes, { path: '', signal: controller.signal }));
  assert.deepEqual(await group.streamChunks(request).next(), { done: false, value: new Uint8Array() });
});

/** Returns the times between the requests of a call that gets `refusals`, and then an answer. */
async function measureWaitMillis(refusals: Response[]): Promise<number[]> {
  const times: number[] = [];
  const { group } = createGroup({
    a: () => refusals[times.push(performance.now()) - 1] ?? new Response('answer'),
  });
  await group.fetchValue(keepBytes, { path: '', signal: undefined });
  return times.slice(1).map((time, index) => time - (times[index] ?? 0));
}

test('each refusal for overload doubles the requested wait', async () => {
  const body = { code: 'overloaded', message: '', outcome_known: false, retry_after_millis: 50 };
  const waits = await measureWaitMillis([0, 1, 2].map(() => Response.json(body, { status: 429 })));
  assert.deepEqual(
    waits.map((wait, index) => wait >= 49 * 2 ** index),
    [true, true, true],
  );
});

test("a proxy's Retry-After delays the retry", async () => {
  const refusal = new Response('<h1>Busy</h1>', { status: 503, headers: { 'retry-after': '1' } });
  const [wait = 0] = await measureWaitMillis([refusal]);
  assert.ok(wait >= 990, `waited ${wait} ms`);
});
