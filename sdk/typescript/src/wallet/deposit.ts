import type { Channel } from '../client/channel.js';
import type { CallOptions } from '../client/deadline.js';
import type { Credit } from '../client/entries.js';
import { hasErrorCode } from '../client/http.js';
import { Ledger, pollLedger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { formatAddress, parseAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { positiveU64, utf8Encoder } from '../encoding/primitives.js';
import { NereidError, ZoneSealedError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import type { DepositOrder } from '../protocol/ledger-types.js';
import { hashBytes } from '../protocol/messages.js';
import { computeDepositId } from '../protocol/signing.js';
import type { KeyChannels } from './key-channels.js';
import { checkReference, findMisdecodedText, listSpellings } from './references.js';

export interface DepositParams {
  readonly amount: bigint;
  /** The idempotency key: one account deposits an amount to one key once per reference. */
  readonly reference: string;
  /** The key of the ledger account to take the money from. Default: the wallet's. */
  readonly from?: SigningKey;
}

/** The deposit's credit. If `duplicate`, an earlier call made it, possibly to the key's channel in another zone. */
export type DepositResult = Credit & { readonly duplicate: boolean };

export async function depositOnce(
  { network, channel, keyChannels }: { network: Network; channel: Channel; keyChannels: KeyChannels },
  { amount, reference, from }: Required<DepositParams>,
  options: CallOptions,
): Promise<DepositResult> {
  const { zone, publicKey } = parseAddress(channel.address);
  const ledger = new Ledger(network);
  const createOrder = (recipientZone: number, spelling: string): DepositOrder => ({
    networkId: network.verifier.networkId,
    account: from.publicKey,
    recipient: formatAddress(recipientZone, publicKey),
    amount: checkField('amount', positiveU64, amount),
    nonce: hashBytes(utf8Encoder.encode(spelling)),
  });
  const newOrder = createOrder(zone, checkReference(reference));
  const [
    {
      summary: { zones },
    },
    exit,
  ] = await Promise.all([ledger.getHead(options), ledger.findExit(channel.address, options)]);
  const isSealed = (index: number) => (zones[index]?.sealedAt ?? 0n) > 0n;
  const spellings = listSpellings(reference).concat(findMisdecodedText(reference) ?? []);
  const listCandidates = () =>
    zones.flatMap((_, candidateZone) => spellings.map((spelling) => createOrder(candidateZone, spelling)));
  const findEarlierOrder = async (candidates = listCandidates()) => {
    const inclusions = await mapConcurrently(candidates, (order) =>
      ledger.waitForDepositDecision(computeDepositId(order), order.account, options),
    );
    return candidates.find((_, index) => inclusions[index]);
  };
  const submitOrder = async (): Promise<DepositOrder | undefined> => {
    try {
      await ledger.submitOrder(
        from,
        computeDepositId(newOrder),
        (signature) => ({ type: 'deposit', order: newOrder, signature }),
        options,
      );
      return undefined;
    } catch (error) {
      // The ledger rejects an order if the key's wallet in another zone has overtaken it.
      const order = hasErrorCode(error, 'claim_rejected') && (await findEarlierOrder());
      if (!order) throw error;
      return order;
    }
  };
  const { homeZone } = keyChannels;
  const isOpenHome = zone === homeZone && !exit && !isSealed(zone);
  const foundOrder = await findEarlierOrder(isOpenHome ? [newOrder] : undefined);
  if (!foundOrder) {
    if (isSealed(zone)) throw new ZoneSealedError(zone);
    if (exit) throw new NereidError(`${channel.address} has an exit. Deposit to a wallet in another zone`);
    // Away from its open home channel, a key could not spend the deposit.
    if (homeZone !== undefined && homeZone !== zone && !isSealed(homeZone)) {
      const home = formatAddress(homeZone, publicKey);
      if (((await ledger.findExit(home, options))?.phase ?? 'queued') === 'queued') {
        throw new NereidError(
          `the key's home channel ${home} in zone ${homeZone} is open; exit it before a deposit in zone ${zone}, or create a new wallet`,
        );
      }
    }
  }

  const earlierOrder = foundOrder ?? (await submitOrder());
  const order = earlierOrder ?? newOrder;
  const depositId = computeDepositId(order);
  const { credits } =
    order.recipient === channel.address
      ? channel
      : keyChannels.getChannel(parseAddress(order.recipient).zone);
  const cause = `deposit ${depositId} to ${order.recipient} is on the ledger, but its zone has not credited it yet`;
  return pollLedger(network, options, cause, async (pollOptions) => {
    for await (const credit of credits.list({ ...pollOptions, depositId, resolveDeliveries: false }))
      return { ...credit, duplicate: earlierOrder !== undefined };
    return undefined;
  });
}
