// What the orders for grants and policies share: their limits, and their submission.
import type { Network } from '../client/network.js';
import { type Address, parseAddress } from '../encoding/address.js';
import { checkField, type Codec, type Json } from '../encoding/codec.js';
import { positiveU64 } from '../encoding/primitives.js';
import { describeValue, InputError } from '../errors.js';
import type { Limits } from '../protocol/grant-types.js';

export const DAY_MILLIS = 86_400_000;

export interface LimitParams {
  /** The most that is paid in one period, in minor units. */
  readonly periodLimit: bigint;
  /** The largest payment. Default: `periodLimit`. */
  readonly paymentLimit?: bigint;
  /** Default: one day. */
  readonly periodMillis?: number;
}

export function checkLimits({
  periodLimit,
  paymentLimit = periodLimit,
  periodMillis = DAY_MILLIS,
}: LimitParams): Limits {
  checkField('periodLimit', positiveU64, periodLimit);
  if (checkField('paymentLimit', positiveU64, paymentLimit) > periodLimit)
    throw new InputError(`${paymentLimit} is above periodLimit ${periodLimit}`, 'paymentLimit');
  return { paymentLimit, periodLimit, periodMillis: checkMillis('periodMillis', periodMillis) };
}

export function checkMillis(field: string, millis: number): bigint {
  if (!Number.isSafeInteger(millis) || millis <= 0)
    throw new InputError(`expected a positive integer, got ${describeValue(millis)}`, field);
  return BigInt(millis);
}

/** Sends `order` to the zone of `channel` until it answers. */
export function postOrder<T>(
  network: Network,
  { channel, path, order }: { channel: Address; path: string; order: Json },
  answer: Codec<T>,
  signal: AbortSignal,
): Promise<T> {
  const headers = { 'content-type': 'application/json' };
  const request = { path, headers, body: JSON.stringify(order), signal };
  return network.getZone(parseAddress(channel).zone).replicas.fetchJson(answer, request);
}
