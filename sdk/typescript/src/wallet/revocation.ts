import type { Network } from '../client/network.js';
import { type Address, parseAddress } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { Revocation, signRevocation } from '../protocol/signing.js';

/** Resolves once the zone of `channel` has released the revocation of `delegate`. */
export async function submitRevocation(
  network: Network,
  { key, channel, delegate }: { key: SigningKey; channel: Address; delegate: Hex },
  signal: AbortSignal,
): Promise<void> {
  const revocation = await signRevocation(key, { networkId: network.verifier.networkId, channel, delegate });
  await network.getZone(parseAddress(channel).zone).replicas.fetchJson(Revocation, {
    path: '/v1/revocations',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify(Revocation.toJson(revocation)),
    signal,
  });
}
