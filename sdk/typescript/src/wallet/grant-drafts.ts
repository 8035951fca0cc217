// The parameters of each kind of grant, and their checks.
import { type Address, address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { type Hex, positiveU64, publicKey } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { canSign } from '../protocol/ed25519.js';
import { MAX_HOLD_MILLIS } from '../protocol/grant-rules.js';
import { labelText } from '../protocol/grant-types.js';
import type { GrantDraft } from './grant-issuer.js';
import { checkLimits, checkMillis, DAY_MILLIS, type LimitParams } from './grant-orders.js';

const YEAR_MILLIS = 365 * DAY_MILLIS;

export interface DeviceParams extends LimitParams {
  /** The public key of the device. */
  readonly device: Hex;
  /** Default: 365 days. */
  readonly expiresInMillis?: number;
  /** Its name in the owner's list, which its payees see too. */
  readonly label?: string;
}

interface PayeeParams {
  readonly recipient: Address;
  /** The public key that draws. Default: that of `recipient`. */
  readonly grantee?: Hex;
  /** The idempotency key among the recipient's open grants of this kind. The recipient sees it. */
  readonly label: string;
}

export interface MandateParams extends PayeeParams, LimitParams {
  /** Required, since a wrong guess would multiply the limit. */
  readonly periodMillis: number;
  /** Default: 365 days. */
  readonly expiresInMillis?: number;
}

export interface HoldParams extends PayeeParams {
  /** What it reserves, in minor units. */
  readonly amount: bigint;
  /** At most 30 days. Only the grantee can release it earlier. */
  readonly expiresInMillis: number;
}

/** Returns `key` if the channel `owner` can grant to it. */
export function checkGrantee(field: string, key: Hex, owner: Address): Hex {
  checkField(field, publicKey, key);
  if (key === parseAddress(owner).publicKey || !canSign(key))
    throw new InputError(`expected a valid key other than the owner's, got ${key}`, field);
  return key;
}

export const draftDevice = (params: DeviceParams, owner: Address): GrantDraft => ({
  kind: 'device',
  grantee: checkGrantee('device', params.device, owner),
  limits: checkLimits(params),
  label: checkField('label', labelText, params.label ?? ''),
  lifetimeMillis: checkMillis('expiresInMillis', params.expiresInMillis ?? YEAR_MILLIS),
});

export function draftMandate(params: MandateParams, owner: Address): GrantDraft {
  checkMillis('periodMillis', params.periodMillis);
  return {
    kind: 'mandate',
    ...checkPayee(params, owner),
    limits: checkLimits(params),
    lifetimeMillis: checkMillis('expiresInMillis', params.expiresInMillis ?? YEAR_MILLIS),
  };
}

export function draftHold(params: HoldParams, owner: Address): GrantDraft {
  const amount = checkField('amount', positiveU64, params.amount);
  const lifetimeMillis = checkMillis('expiresInMillis', params.expiresInMillis);
  if (lifetimeMillis > MAX_HOLD_MILLIS)
    throw new InputError(
      `expected at most ${MAX_HOLD_MILLIS}, which is 30 days, got ${lifetimeMillis}`,
      'expiresInMillis',
    );
  const limits = { paymentLimit: amount, periodLimit: amount, periodMillis: 0n };
  return { kind: 'hold', ...checkPayee(params, owner), limits, lifetimeMillis };
}

function checkPayee({ grantee, label, ...params }: PayeeParams, owner: Address) {
  const recipient = parseAddress(checkField('recipient', address, params.recipient));
  if (recipient.zone === LEDGER_ZONE || recipient.address === owner || !canSign(recipient.publicKey))
    throw new InputError(`expected another wallet's channel, got ${recipient.address}`, 'recipient');
  if (checkField('label', labelText, label) === '') throw new InputError('it is empty', 'label');
  return {
    recipient: recipient.address,
    grantee: checkGrantee('grantee', grantee ?? recipient.publicKey, owner),
    label,
  };
}
