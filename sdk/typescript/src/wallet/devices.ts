import { parseAddress } from '../encoding/address.js';
import { struct, type ValueOf } from '../encoding/codec.js';
import { type Hex, u32 } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import { verifySignature } from '../protocol/ed25519.js';
import { listGrantSignatures } from '../protocol/grant-rules.js';
import { type ActiveGrant, Grant, type GrantTerms } from '../protocol/grant-types.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { Delegation, DelegationTerms, signDelegation } from '../protocol/signing.js';
import { checkGrantee, type DeviceParams, draftDevice } from './grant-drafts.js';
import { issueGrant, type IssuerParts } from './grant-issuer.js';
import { submitRevocation } from './revocation.js';

/** The list only informs, so it delays a revocation by at most this. */
const LIST_TIMEOUT_MILLIS = 2000;

/** What an owner gives a device. It holds no secret, and is useless without the device's key. */
export const DeviceAuthorization = struct({ version: u32, grant: Grant, delegation: Delegation });
export type DeviceAuthorization = ValueOf<typeof DeviceAuthorization>;

const toDelegationTerms = ({ networkId, channel, grantee, expiresAt }: GrantTerms) => ({
  networkId,
  channel,
  delegate: grantee,
  expiresAt,
});

/** Checks that the channel's owner has authorized `deviceKey`. */
export async function verifyAuthorization(
  { version, grant, delegation }: DeviceAuthorization,
  networkId: Hex,
  deviceKey: Hex,
): Promise<void> {
  const { terms } = grant;
  requireEqual("the authorization's version", version, 1);
  requireEqual("the grant's network_id", terms.networkId, networkId);
  requireEqual("the grant's kind", terms.kind, 'device');
  requireEqual("the grant's grantee", terms.grantee, deviceKey);
  for (const [field, expected] of Object.entries(toDelegationTerms(terms)))
    requireEqual(`the delegation's ${field}`, delegation.terms[field as keyof Delegation['terms']], expected);
  const signed = [
    ...listGrantSignatures({ grant }),
    {
      key: parseAddress(terms.channel).publicKey,
      message: encodeMessage(Tag.DELEGATION, DelegationTerms, delegation.terms),
      signature: delegation.signature,
    },
  ];
  const results = await Promise.all(
    signed.map(({ key, message, signature }) => verifySignature(key, message, signature)),
  );
  requireEvidence(
    !results.includes(false),
    `the owner of ${terms.channel} has not signed this grant and its delegation`,
  );
}

/** Logs a grant for the device, or finds that of an earlier call. */
export async function addDevice(
  parts: IssuerParts,
  params: DeviceParams,
  signal: AbortSignal,
): Promise<DeviceAuthorization> {
  const { grant } = (await issueGrant(parts, draftDevice(params, parts.channel.address), signal)).grants;
  return { version: 1, grant, delegation: await signDelegation(parts.key, toDelegationTerms(grant.terms)) };
}

/** Returns the grants that the zone listed for `device`. */
export async function revokeDevice(
  { network, channel, key }: IssuerParts,
  device: Hex,
  signal: AbortSignal,
): Promise<ActiveGrant[]> {
  checkGrantee('device', device, channel.address);
  const list = await channel
    .listGrants({ signal, timeoutMillis: LIST_TIMEOUT_MILLIS })
    .catch(() => undefined);
  await submitRevocation(network, { key, channel: channel.address, delegate: device }, signal);
  return list?.grants.filter(({ terms }) => terms.kind === 'device' && terms.grantee === device) ?? [];
}
