import type { Network } from '../client/network.js';
import { type Address, parseAddress } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { ZoneSealedError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { Revocation, signRevocation } from '../protocol/signing.js';

/**
 * Resolves once the zone of `channel` has released the revocation of `delegate`, or, if it is sealed, two of
 * its watchtowers have stored it. A sealed zone takes no first-payment flag.
 */
export async function submitRevocation(
  network: Network,
  { key, channel, delegate }: { key: SigningKey; channel: Address; delegate: Hex },
  signal: AbortSignal,
): Promise<void> {
  const revocation = await signRevocation(key, { networkId: network.verifier.networkId, channel, delegate });
  const { replicas, watchtowers } = network.getZone(parseAddress(channel).zone);
  const request = {
    path: '/v1/revocations',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify(Revocation.toJson(revocation)),
    signal,
  };
  try {
    await replicas.fetchJson(Revocation, request);
  } catch (error) {
    if (!(error instanceof ZoneSealedError) || delegate === key.publicKey) throw error;
    await watchtowers.fetchJson(Revocation, request);
  }
}
