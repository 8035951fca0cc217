import type { Network } from '../client/network.js';
import { type Address, parseAddress } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { ZoneSealedError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId } from '../protocol/grant-rules.js';
import { GrantRevocation, GrantRevocationTerms, type GrantTerms } from '../protocol/grant-types.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { Revocation, signRevocation } from '../protocol/signing.js';
import { logOrder, postOrder } from './grant-orders.js';

/**
 * Ends the reads and the device grants of `delegate`, and verifies the zone's proof of that. A sealed zone
 * signs no payment, so there it resolves once two watchtowers have stored the revocation. The owner's own key
 * sets the first-payment flag, which a sealed zone does not take.
 */
export async function submitRevocation(
  network: Network,
  { key, channel, delegate }: { key: SigningKey; channel: Address; delegate: Hex },
  signal: AbortSignal,
): Promise<void> {
  const revocation = await signRevocation(key, { networkId: network.verifier.networkId, channel, delegate });
  const request = { channel, path: '/v1/revocations', order: Revocation.toJson(revocation) };
  if (delegate === key.publicKey) {
    await postOrder(network, request, Revocation, signal);
    return;
  }
  try {
    const entry = { type: 'delegate_revoked', revocation } as const;
    await logOrder(network, { ...request, path: '/v1/key-revocations' }, entry, signal);
  } catch (error) {
    if (!(error instanceof ZoneSealedError)) throw error;
    const { watchtowers } = network.getZone(parseAddress(channel).zone);
    await postOrder(network, { ...request, nodes: watchtowers }, Revocation, signal);
  }
}

/** Resolves with the zone's proof that the mandate or hold has ended, or once its seal has ended every grant. */
export async function revokeGrant(
  network: Network,
  key: SigningKey,
  grant: GrantTerms,
  signal: AbortSignal,
): Promise<void> {
  const { networkId, channel, number } = grant;
  const terms = { networkId, channel, number, grantId: computeGrantId(grant), signer: key.publicKey };
  const signature = await key.sign(encodeMessage(Tag.GRANT_REVOCATION, GrantRevocationTerms, terms));
  const revocation = { terms, signature };
  const request = { channel, path: '/v1/grant-revocations', order: GrantRevocation.toJson(revocation) };
  try {
    await logOrder(network, request, { type: 'grant_revoked', revocation }, signal);
  } catch (error) {
    if (!(error instanceof ZoneSealedError)) throw error;
  }
}
