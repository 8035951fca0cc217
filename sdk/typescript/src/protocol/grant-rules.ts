// The rule by which every party accepts a grant and its transfers (docs/grants.md).
import { LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import type { Bytes } from '../encoding/bytes.js';
import type { Hex } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import type { SignedTransfer, Transfer } from './channel-types.js';
import { type Grant, type GrantChain, GrantTerms } from './grant-types.js';
import { encodeMessage, hashMessage, Tag } from './messages.js';
import { formatMemberReference, MAX_SPLIT_PARTS } from './split.js';

export const MAX_HOLD_MILLIS = 30n * 24n * 3_600_000n;

export interface SignedMessage {
  readonly key: Hex;
  readonly message: Bytes;
  readonly signature: Hex;
}

export const computeGrantId = (terms: GrantTerms): Hex => hashMessage(Tag.GRANT, GrantTerms, terms);

/** Returns the most that one transfer may pay. */
export function computePaymentLimit({ grant, device = grant }: GrantChain): bigint {
  const [own, inherited] = [grant.terms.limits.paymentLimit, device.terms.limits.paymentLimit];
  return own < inherited ? own : inherited;
}

/** Checks all of `grants` but its signatures, and returns those. */
export function listGrantSignatures({ grant, device }: GrantChain): SignedMessage[] {
  const { terms } = grant;
  const owner = parseAddress(terms.channel).publicKey;
  const describe = (key: Hex, signed: Grant): SignedMessage => ({
    key,
    message: encodeMessage(Tag.GRANT, GrantTerms, signed.terms),
    signature: signed.signature,
  });
  checkTerms(terms);
  requireEqual("the grant's device_id", terms.deviceId, device && computeGrantId(device.terms));
  if (!device) return [describe(owner, grant)];
  checkTerms(device.terms);
  requireEqual("the device's kind", device.terms.kind, 'device');
  requireEqual("the device's network_id", device.terms.networkId, terms.networkId);
  requireEqual("the device's channel", device.terms.channel, terms.channel);
  requireEvidence(
    terms.kind !== 'hold' || terms.limits.periodLimit <= device.terms.limits.paymentLimit,
    `the hold's period_limit ${terms.limits.periodLimit} is above its device's payment_limit`,
  );
  return [describe(owner, device), describe(device.terms.grantee, grant)];
}

/** Checks a transfer against its split and its grant, and returns the key that must have signed it. */
export function findTransferSigner({ terms, grants }: SignedTransfer): Hex {
  checkSplit(terms);
  requireEqual("the transfer's grant_id", terms.grantId, grants && computeGrantId(grants.grant.terms));
  if (!grants) return parseAddress(terms.sender).publicKey;
  const grant = grants.grant.terms;
  requireEqual("the grant's network_id", grant.networkId, terms.networkId);
  requireEqual("the grant's channel", grant.channel, terms.sender);
  const limit = computePaymentLimit(grants);
  requireEvidence(terms.amount <= limit, `amount ${terms.amount} is above the payment_limit ${limit}`);
  if (grant.kind !== 'device') {
    requireEqual("the transfer's recipient", terms.recipient, grant.recipient);
    requireEvidence(terms.split === undefined, `a transfer under a ${grant.kind} has a split`);
  }
  return grant.grantee;
}

function checkSplit({ split, reference }: Transfer): void {
  if (!split) return;
  const { index, count } = split;
  requireEvidence(
    count >= 2 && count <= MAX_SPLIT_PARTS && index < count,
    `the split has index ${index} and count ${count}, expected 2 to ${MAX_SPLIT_PARTS} parts`,
  );
  if (index > 0) requireEqual("the split's reference", reference, formatMemberReference(split));
}

function checkTerms(terms: GrantTerms): void {
  const { kind, channel, recipient, limits, startsAt, expiresAt } = terms;
  const owner = parseAddress(channel);
  requireEvidence(owner.zone !== LEDGER_ZONE, `the grant's channel ${channel} is a ledger account`);
  requireEvidence(terms.grantee !== owner.publicKey, `the grantee is the key of ${channel}`);
  requireEvidence(startsAt <= expiresAt, `starts_at ${startsAt} is after expires_at ${expiresAt}`);
  requireEvidence(
    limits.paymentLimit <= limits.periodLimit,
    `payment_limit ${limits.paymentLimit} is above period_limit ${limits.periodLimit}`,
  );
  requireEvidence(
    kind === 'device'
      ? recipient === undefined && terms.deviceId === undefined
      : recipient !== undefined && recipient !== channel && parseAddress(recipient).zone !== LEDGER_ZONE,
    `recipient ${recipient} and device_id ${terms.deviceId} do not fit a ${kind}`,
  );
  requireEvidence(
    kind !== 'hold' || (limits.periodMillis === 0n && expiresAt - startsAt <= MAX_HOLD_MILLIS),
    `the hold has period_millis ${limits.periodMillis} and lasts ${expiresAt - startsAt} ms, expected 0 and at most 30 days`,
  );
}
