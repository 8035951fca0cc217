// Signs a grant of a wallet's channel and has it logged, once for each draft.
import type { Channel } from '../client/channel.js';
import { verifyWhenConfirmed } from '../client/confirmation.js';
import { waitUnlessAborted } from '../client/deadline.js';
import { hasErrorCode } from '../client/http.js';
import type { Network } from '../client/network.js';
import { describeValue, InputError, NereidError } from '../errors.js';
import { GrantEvidence } from '../protocol/channel-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId, MAX_HOLD_MILLIS } from '../protocol/grant-rules.js';
import { type Grant, GrantChain, type GrantList, GrantTerms } from '../protocol/grant-types.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { postOrder } from './grant-orders.js';
import type { PaymentLookup } from './payment-lookup.js';

const LOG_WINDOW_MILLIS = 300_000n;
/** A `zone_time` is at most this far ahead of the zone's next block. */
const ZONE_TIME_LEAD_MILLIS = 10_000n;

export interface IssuerParts {
  readonly network: Network;
  readonly channel: Channel;
  readonly key: SigningKey;
  /** Present if `key` is a device's. */
  readonly device?: Grant;
  readonly lookup: PaymentLookup;
  /** A wallet's grants compete for one number, so each call waits for the earlier ones. */
  lastCall: Promise<void>;
}

/** The terms that a caller chooses. The zone's list supplies the number and the times. */
export interface GrantDraft extends Pick<GrantTerms, 'kind' | 'grantee' | 'recipient' | 'limits' | 'label'> {
  readonly lifetimeMillis: bigint;
}

/** Logs a grant, or finds that of an earlier call. Returns the zone's verified proof. */
export function issueGrant(
  parts: IssuerParts,
  draft: GrantDraft,
  signal: AbortSignal,
): Promise<GrantEvidence> {
  const turn = parts.lastCall;
  const result = waitUnlessAborted(turn, signal).then(() => logDraft(parts, draft, signal));
  parts.lastCall = Promise.allSettled([turn, result]).then(() => undefined);
  return result;
}

async function logDraft(parts: IssuerParts, draft: GrantDraft, signal: AbortSignal): Promise<GrantEvidence> {
  if (!parts.device) await claimPayingChannel(parts, signal);
  const readTerms = async () => {
    const list = await parts.channel.listGrants({ signal });
    return chooseTerms(list, createTerms(parts, draft, list));
  };
  const tryLogGrant = (terms: GrantTerms) =>
    logGrant(parts, terms, signal).catch((error: unknown) => {
      if (!hasErrorCode(error, 'grant_ended')) throw error;
      return undefined;
    });
  const terms = await readTerms();
  let evidence = await tryLogGrant(terms);
  if (!evidence) {
    // An earlier call's grant may have the number. No signature covers `grant_ended`, so a call that signed
    // another number could have any count of grants logged.
    const listed = await readTerms();
    if (listed.number === terms.number) evidence = await tryLogGrant(listed);
  }
  if (!evidence)
    throw new NereidError(`grant number ${terms.number} is used by another order; repeat the call`);
  return evidence;
}

async function logGrant(
  { network, channel, key, device }: IssuerParts,
  terms: GrantTerms,
  signal: AbortSignal,
): Promise<GrantEvidence> {
  const grant = { terms, signature: await key.sign(encodeMessage(Tag.GRANT, GrantTerms, terms)) };
  const grants = { grant, ...(device && { device }) };
  const request = { channel: channel.address, path: '/v1/grants', order: GrantChain.toJson(grants) };
  const evidence = { ...(await postOrder(network, request, GrantEvidence, signal)), grants };
  await verifyWhenConfirmed(() => network.answerVerifier.verifyGrant(evidence), signal);
  return evidence;
}

function createTerms(
  { network, channel, device }: IssuerParts,
  { lifetimeMillis, ...draft }: GrantDraft,
  { nextNumber, zoneTime }: GrantList,
): GrantTerms {
  const startsAt = zoneTime > ZONE_TIME_LEAD_MILLIS ? zoneTime - ZONE_TIME_LEAD_MILLIS : 0n;
  return {
    ...draft,
    networkId: network.verifier.networkId,
    channel: channel.address,
    number: nextNumber,
    ...(device && { deviceId: computeGrantId(device.terms) }),
    deadline: zoneTime + LOG_WINDOW_MILLIS,
    startsAt,
    expiresAt: computeExpiry({ ...draft, lifetimeMillis }, startsAt, zoneTime),
  };
}

/** `startsAt` precedes `zoneTime`, which must not add a period to the lifetime. */
function computeExpiry(
  { kind, limits: { periodMillis }, lifetimeMillis }: GrantDraft,
  startsAt: bigint,
  zoneTime: bigint,
): bigint {
  const expiresAt = zoneTime + lifetimeMillis;
  if (kind === 'hold' && expiresAt > startsAt + MAX_HOLD_MILLIS) return startsAt + MAX_HOLD_MILLIS;
  if (periodMillis === 0n) return expiresAt;
  const computePeriodStart = (time: bigint) => time - ((time - startsAt) % periodMillis);
  const lastStart = computePeriodStart(expiresAt);
  return lastStart - computePeriodStart(zoneTime) >= lifetimeMillis ? lastStart - 1n : expiresAt;
}

/** A second grant would double the limits, so a repeat returns the first. */
function chooseTerms(list: GrantList, terms: GrantTerms): GrantTerms {
  const { kind, grantee, recipient, label } = terms;
  const listed = list.grants.find(
    ({ terms: other }) =>
      other.kind === kind &&
      (kind === 'device'
        ? other.grantee === grantee
        : other.recipient === recipient && other.label === label),
  )?.terms;
  if (!listed) return terms;
  // The list is unsigned, so its terms are signed only if they grant no more than this call.
  const { number, deadline, startsAt, expiresAt } = listed;
  if (
    computeGrantId(listed) === computeGrantId({ ...terms, number, deadline, startsAt, expiresAt }) &&
    deadline <= terms.deadline + ZONE_TIME_LEAD_MILLIS &&
    expiresAt <= terms.expiresAt + ZONE_TIME_LEAD_MILLIS
  )
    return listed;
  throw kind === 'device'
    ? new InputError(`${grantee} is a device with other terms; revoke it, and add a new key`, 'device')
    : new InputError(
        `${describeValue(label)} names a ${kind} for ${recipient} with other terms or another signer`,
        'label',
      );
}

/** A grantee never searches the key's other zones, so its grant counts as the channel's first payment. */
async function claimPayingChannel(parts: IssuerParts, signal: AbortSignal): Promise<void> {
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
