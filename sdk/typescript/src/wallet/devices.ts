import type { Channel } from '../client/channel.js';
import { verifyWhenConfirmed } from '../client/confirmation.js';
import { hasErrorCode } from '../client/http.js';
import type { Network } from '../client/network.js';
import { parseAddress } from '../encoding/address.js';
import { checkField, struct, type ValueOf } from '../encoding/codec.js';
import { type Hex, u32 } from '../encoding/primitives.js';
import { InputError, NereidError, requireEqual, requireEvidence, ZoneSealedError } from '../errors.js';
import { GrantEvidence } from '../protocol/channel-types.js';
import { type SigningKey, verifySignature } from '../protocol/ed25519.js';
import { listGrantSignatures } from '../protocol/grant-rules.js';
import {
  type ActiveGrant,
  Grant,
  GrantChain,
  type GrantList,
  GrantRevocation,
  GrantRevocationTerms,
  GrantTerms,
  labelText,
} from '../protocol/grant-types.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { Delegation, DelegationTerms, signDelegation } from '../protocol/signing.js';
import { checkLimits, checkMillis, DAY_MILLIS, type LimitParams, postOrder } from './grant-orders.js';
import type { PaymentLookup } from './payment-lookup.js';
import { submitRevocation } from './revocation.js';

const LOG_WINDOW_MILLIS = 300_000n;
/** A `zone_time` is at most this far ahead of the zone's next block. */
const ZONE_TIME_LEAD_MILLIS = 10_000n;

/** What an owner gives a device. It holds no secret, and is useless without the device's key. */
export const DeviceAuthorization = struct({ version: u32, grant: Grant, delegation: Delegation });
export type DeviceAuthorization = ValueOf<typeof DeviceAuthorization>;

export interface DeviceParams extends LimitParams {
  /** The public key of the device. */
  readonly device: Hex;
  /** Default: 365 days. */
  readonly expiresInMillis?: number;
  /** Its name in the owner's list, which its payees see too. */
  readonly label?: string;
}

export interface DeviceParts {
  readonly network: Network;
  readonly channel: Channel;
  readonly key: SigningKey;
  readonly lookup: PaymentLookup;
}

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
  parts: DeviceParts,
  params: DeviceParams,
  signal: AbortSignal,
): Promise<DeviceAuthorization> {
  const { network, channel, key } = parts;
  const limits = checkLimits(params);
  const lifetime = checkMillis('expiresInMillis', params.expiresInMillis ?? 365 * DAY_MILLIS);
  const label = checkField('label', labelText, params.label ?? '');
  await claimPayingChannel(parts, signal);
  for (;;) {
    const list = await channel.listGrants({ signal });
    const { zoneTime } = list;
    const terms = chooseTerms(list, {
      networkId: network.verifier.networkId,
      channel: channel.address,
      number: list.nextNumber,
      kind: 'device',
      grantee: params.device,
      deadline: zoneTime + LOG_WINDOW_MILLIS,
      startsAt: zoneTime > ZONE_TIME_LEAD_MILLIS ? zoneTime - ZONE_TIME_LEAD_MILLIS : 0n,
      expiresAt: zoneTime + lifetime,
      limits,
      label,
    });
    const grant = { terms, signature: await key.sign(encodeMessage(Tag.GRANT, GrantTerms, terms)) };
    try {
      const { inclusion } = await postOrder(
        network,
        { channel: channel.address, path: '/v1/grants', order: GrantChain.toJson({ grant }) },
        GrantEvidence,
        signal,
      );
      await verifyWhenConfirmed(
        () => network.answerVerifier.verifyGrant({ grants: { grant }, inclusion }),
        signal,
      );
      return { version: 1, grant, delegation: await signDelegation(key, toDelegationTerms(terms)) };
    } catch (error) {
      // Another grant took the number, which may be that of an earlier call.
      if (!hasErrorCode(error, 'grant_ended')) throw error;
    }
  }
}

/** Returns the grants that `device` had. In a sealed zone nothing can pay, so only its reads remain to be ended. */
export async function revokeDevice(
  parts: DeviceParts,
  device: Hex,
  signal: AbortSignal,
): Promise<ActiveGrant[]> {
  const { network, channel, key } = parts;
  let grants: ActiveGrant[] = [];
  try {
    grants = listDevices(await channel.listGrants({ signal }), device);
    for (const {
      id,
      terms: { number },
    } of grants) {
      const terms = {
        networkId: network.verifier.networkId,
        channel: channel.address,
        number,
        grantId: id,
        signer: key.publicKey,
      };
      const signature = await key.sign(encodeMessage(Tag.GRANT_REVOCATION, GrantRevocationTerms, terms));
      await postOrder(
        network,
        {
          channel: channel.address,
          path: '/v1/grant-revocations',
          order: GrantRevocation.toJson({ terms, signature }),
        },
        GrantRevocation,
        signal,
      );
    }
  } catch (error) {
    if (!(error instanceof ZoneSealedError)) throw error;
  }
  await submitRevocation(network, { key, channel: channel.address, delegate: device }, signal);
  return grants;
}

const listDevices = ({ grants }: GrantList, key: Hex): ActiveGrant[] =>
  grants.filter(({ terms }) => terms.kind === 'device' && terms.grantee === key);

/** A second grant for one key would double its limits, so a repeat returns the first. */
function chooseTerms(list: GrantList, terms: GrantTerms): GrantTerms {
  const listed = listDevices(list, terms.grantee)[0]?.terms;
  if (!listed) return terms;
  // The list is unsigned, so the owner signs its terms only if they grant no more than this call.
  const describe = ({ networkId, channel, limits, label }: GrantTerms) =>
    [networkId, channel, limits.paymentLimit, limits.periodLimit, limits.periodMillis, label].join();
  if (
    describe(listed) !== describe(terms) ||
    listed.deadline > terms.deadline + ZONE_TIME_LEAD_MILLIS ||
    listed.expiresAt > terms.expiresAt + ZONE_TIME_LEAD_MILLIS
  )
    throw new InputError(
      `${terms.grantee} is a device with other terms; revoke it, and add a new key`,
      'device',
    );
  return listed;
}

/** A device never searches the key's other zones, so its grant counts as the channel's first payment. */
async function claimPayingChannel(parts: DeviceParts, signal: AbortSignal): Promise<void> {
  const { otherChannels } = parts.lookup;
  const { view } = await parts.lookup.readHead([], signal);
  if (view.creditSequence === 0n)
    throw new NereidError(`channel ${view.channel} has received no deposit or payment`);
  if (view.sequence === 0n && otherChannels.hasPayingChannel())
    throw new NereidError('the key pays from its channel in another zone, until that one has an exit');
  if (!view.exiting && otherChannels.needsSearchAfterFlag()) {
    await otherChannels.setOwnFlag(signal);
    await claimPayingChannel(parts, signal);
  }
}
