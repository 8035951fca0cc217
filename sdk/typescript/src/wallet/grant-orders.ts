// What the orders for grants and policies share: their limits, and their submission.
import { verifyWhenConfirmed } from '../client/confirmation.js';
import type { Network } from '../client/network.js';
import type { NodeGroup } from '../client/node-group.js';
import { type Address, parseAddress } from '../encoding/address.js';
import { checkField, type Codec, type Json } from '../encoding/codec.js';
import { positiveU64 } from '../encoding/primitives.js';
import { describeValue, InputError } from '../errors.js';
import type { BlockEntry } from '../protocol/block-types.js';
import { Inclusion } from '../protocol/channel-types.js';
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

export interface OrderRequest {
  readonly channel: Address;
  readonly path: string;
  readonly order: Json;
  /** Default: the zone of `channel`. */
  readonly nodes?: NodeGroup;
}

/** Sends an order until it is answered. */
export function postOrder<T>(
  network: Network,
  { channel, path, order, nodes = network.getZone(parseAddress(channel).zone).replicas }: OrderRequest,
  answer: Codec<T>,
  signal: AbortSignal,
): Promise<T> {
  const headers = { 'content-type': 'application/json' };
  return nodes.fetchJson(answer, { path, headers, body: JSON.stringify(order), signal });
}

/** Sends an order, and verifies the proof that its zone has logged `entry`. A gateway cannot fake that. */
export async function logOrder(
  network: Network,
  request: OrderRequest,
  entry: BlockEntry,
  signal: AbortSignal,
): Promise<void> {
  const inclusion = await postOrder(network, request, Inclusion, signal);
  const { zone } = parseAddress(request.channel);
  await verifyWhenConfirmed(() => network.answerVerifier.verifyEntry(zone, entry, inclusion), signal);
}
