// What a shopper reads in place of the SDK's codes and errors.
import {
  type AbandonReason,
  ApiError,
  InputError,
  type Nereid,
  ReferenceConflictError,
  StoreLockedError,
  TimeoutError,
  ZoneSealedError,
} from '@nereid/sdk';
import { describeError } from '../format.js';
import { isDeviceEnded } from './devices.js';

const TRY_LATER = "The recipient's zone cannot take payments right now. Try again later.";

export const ABANDON_MESSAGES: Record<AbandonReason, string> = {
  insufficient_funds: 'The balance is too low.',
  invoice_expired: 'The invoice has expired. Ask for a new one.',
  recipient_zone_sealed: "The recipient's zone is sealed. Ask for another address.",
  refund_exceeds_payment: 'The payment is already refunded.',
  other_channel_open: 'This key pays from another zone, until its channel there has exited.',
  channel_exiting: 'This wallet has exited, and cannot pay again.',
  below_minimum_withdrawal: 'The amount is below the minimum withdrawal.',
  channel_limit: "The recipient's zone takes no new customers.",
  grant_inactive: 'The device, subscription or hold is not valid at this time.',
  grant_limit: 'The amount is above what the device, subscription or hold still allows.',
  grant_ended: 'The subscription or hold has ended.',
  channel_frozen: 'The operator has frozen payments from this wallet.',
  policy_limit: 'The amount is above a limit that the operator has set for this wallet.',
  link_down: TRY_LATER,
  link_full: TRY_LATER,
  net_debit_cap: 'Your zone has reached its limit for the moment. Try again later.',
  expired: 'It did not reach the zone in time.',
  invalid_totals: 'The zone refused it.',
  rejected: 'The zone rejected it.',
};

export function describeWalletError(error: unknown): string {
  if (error instanceof StoreLockedError)
    return 'This wallet is open in another tab. Close that tab to use it here.';
  if (error instanceof ZoneSealedError)
    return `Zone ${error.zone} is sealed, so this wallet can no longer pay or be paid.`;
  if (isDeviceEnded(error)) return 'This device is revoked or has expired. No money moved.';
  // The zone's rejection of a hold begins with the reason for which it would refuse a payment.
  const reason =
    error instanceof ApiError && error.code === 'order_rejected' && error.body.message.split(':')[0];
  if (reason && Object.hasOwn(ABANDON_MESSAGES, reason)) return ABANDON_MESSAGES[reason as AbandonReason];
  if (error instanceof TimeoutError) return 'The network is not answering.';
  if (error instanceof ReferenceConflictError)
    return `This reference is already used for ${error.earlierAmount} to this recipient. Choose another one.`;
  if (error instanceof InputError && error.field === 'recipient')
    return error.problem.startsWith('expected')
      ? 'The address is not valid. Check it for a typing error.'
      : `The address ${error.problem}.`;
  if (error instanceof InputError && error.field === 'amount') return `The amount ${error.problem}.`;
  if (
    error instanceof InputError &&
    ['reference', 'description', 'label', 'limit', 'fee'].includes(error.field)
  ) {
    const limit = /^expected at most (\d+) bytes/.exec(error.problem)?.[1];
    return limit
      ? `The ${error.field} is too long: at most ${limit} bytes fit.`
      : `The ${error.field} ${error.problem}.`;
  }
  if (error instanceof InputError && error.field.startsWith('invoice'))
    return 'The invoice is incomplete or damaged.';
  return describeError(error);
}

export function parsePositiveAmount(client: Nereid, text: string): bigint {
  const amount = client.parseAmount(text);
  if (amount === 0n) throw new InputError('must be above zero', 'amount');
  return amount;
}
