import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Network } from '../src/client/network.js';
import { ClientConfig } from '../src/client/topology.js';
import { type Fetch, formatAddress, SigningKey, ZoneSealedError } from '../src/index.js';
import { submitRevocation } from '../src/wallet/revocation.js';
import { evidenceVectors } from './support/fixtures.js';

const WATCHTOWER_URL = 'http://127.0.0.1:26001';
const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
  name,
  url: name === 'watchtower-0' ? WATCHTOWER_URL : 'http://127.0.0.1:26000',
}));
const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] };

/** Revokes `delegate` in zone 1, which is sealed. Only its watchtower answers. */
function revokeInSealedZone(key: SigningKey, delegate: SigningKey): Promise<void> {
  const fetch: Fetch = (url, request) => {
    if (url.includes('/v1/ledger/head'))
      return Promise.resolve(Response.json(evidenceVectors.heads.recipient_retired_and_sealed));
    return url === `${WATCHTOWER_URL}/v1/revocations`
      ? Promise.resolve(new Response(request.body))
      : Promise.reject(new Error('unreachable'));
  };
  const network = new Network(ClientConfig.fromJson({ genesis: evidenceVectors.genesis, topology }), {
    fetch,
  });
  const order = { key, channel: formatAddress(1, key.publicKey), delegate: delegate.publicKey };
  return network.runCall({ timeoutMillis: 60_000 }, (signal) => submitRevocation(network, order, signal));
}

test("a sealed zone's watchtowers take a delegate's revocation", () =>
  assert.doesNotReject(revokeInSealedZone(SigningKey.generate(), SigningKey.generate())));

test('a sealed zone takes no first-payment flag', () => {
  const key = SigningKey.generate();
  return assert.rejects(revokeInSealedZone(key, key), ZoneSealedError);
});
