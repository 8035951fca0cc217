import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SigningKey } from '../src/index.js';
import { createClient, createCreditPage } from './support/fake-network.js';

test("a proxy's page with status 200 is no connection", async () => {
  let hasProxyFailed = false;
  const nereid = createClient(() => {
    if (hasProxyFailed)
      return new Response('\n<html>Back soon</html>\n', { headers: { 'content-type': 'text/html' } });
    hasProxyFailed = true;
    return createCreditPage();
  });
  const controller = new AbortController();
  const states: boolean[] = [];
  const stream = nereid.getChannel({ key: SigningKey.generate(), zone: 0 }).credits.stream({
    signal: controller.signal,
    onConnectionChange: ({ isConnected }) => {
      states.push(isConnected);
      controller.abort();
    },
  });
  assert.equal((await stream.next()).done, true);
  assert.deepEqual(states, [false]);
});
