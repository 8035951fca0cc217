import type { Channel } from '../client/channel.js';
import { type CallOptions, sleep } from '../client/deadline.js';
import { buildReceipt } from '../client/entries.js';
import { hasErrorCode } from '../client/http.js';
import { Ledger, pollLedger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { parseAddress } from '../encoding/address.js';
import { NereidError } from '../errors.js';
import { ExitOrder, type ExitView, MAX_CLAIM_PAYMENT_COUNT, type Proof } from '../protocol/claims.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { hashMessage, Tag } from '../protocol/messages.js';
import { resolveAttemptsForExit } from './attempt-resolution.js';
import { type CreditSource, fetchMissingCredits } from './credit-fetcher.js';
import { type KeyChannels, WATCHTOWER_TIMEOUT_MILLIS } from './key-channels.js';
import type { WalletState } from './wallet-state.js';
import { checkUnpaidWithdrawals } from './withdrawals.js';

/** How long a refresh waits for the zone before it also asks each watchtower. */
const WATCHTOWER_DELAY_MILLIS = 1000;

export interface ExitParts {
  readonly network: Network;
  readonly channel: Channel;
  readonly key: SigningKey;
  readonly state: WalletState;
  readonly keyChannels: KeyChannels;
}

/** Closes a channel on the ledger. It needs only the store and the ledger, and each step can be repeated. */
export class ChannelExit {
  readonly #ledger: Ledger;

  constructor(private readonly parts: ExitParts) {
    this.#ledger = new Ledger(parts.network);
  }

  /** Stores all that an exit from a lost zone needs, as far as any server still serves it. */
  refreshEvidence(options: CallOptions): Promise<void> {
    const { network, state } = this.parts;
    return network.runCall(options, async (signal) => {
      const source = await this.#refreshLatestEvidence({ ...options, signal });
      await state.removeUnusableSegments();
      await Promise.all([
        source && fetchMissingCredits(network, state, source, signal),
        this.#resolveAttempts(source, signal).then(() => checkUnpaidWithdrawals(network, state, signal)),
      ]);
    });
  }

  /** Stores the newest evidence that the zone or any watchtower still serves, and returns who served it. */
  #refreshLatestEvidence(options: CallOptions): Promise<CreditSource | undefined> {
    const { network, channel, state, keyChannels } = this.parts;
    const { zone } = parseAddress(state.address);
    const timeoutMillis = Math.min(
      WATCHTOWER_TIMEOUT_MILLIS,
      (options.timeoutMillis ?? network.timeoutMillis) / 2,
    );
    return network.runCall({ ...options, timeoutMillis }, async (signal) => {
      const nodes = network.getZone(zone);
      const watchtowers = keyChannels.listStaleChannels(zone, state);
      const fromZone = channel.getEvidence({ signal });
      const delay = sleep(Math.min(WATCHTOWER_DELAY_MILLIS, timeoutMillis / 4), signal, 'the zone is silent');
      const isZoneAnswered = Promise.race([fromZone.then(() => true), delay]).catch(() => false);
      const fromWatchtowers = isZoneAnswered.then((isAnswered) =>
        isAnswered ? [] : Promise.allSettled(watchtowers.map((source) => source.getEvidence({ signal }))),
      );
      try {
        // The zone's answer is the newest.
        await fromZone;
        return { channel, nodes: nodes.replicas };
      } catch {
        // No failure of a server may prevent an exit.
        const watchtower =
          watchtowers[(await fromWatchtowers).findIndex(({ status }) => status === 'fulfilled')];
        return watchtower && { channel: watchtower, nodes: nodes.watchtowers };
      }
    });
  }

  /** Asks every watchtower in place of a silent zone, since each may lag. */
  async #resolveAttempts(source: CreditSource | undefined, signal: AbortSignal | undefined): Promise<void> {
    const { channel, state, keyChannels } = this.parts;
    if (!source) return;
    const sources =
      source.channel === channel
        ? [channel]
        : keyChannels.listStaleChannels(parseAddress(state.address).zone, state);
    await Promise.all(sources.map((reader) => resolveAttemptsForExit(state, reader, signal)));
  }

  async fileExit(options: CallOptions): Promise<ExitView> {
    const { network, state, key } = this.parts;
    await this.#resolveAttempts(await this.#refreshLatestEvidence(options), options.signal);
    const order = { networkId: state.networkId, channel: state.address };
    const { evidence } = state;
    const submitExit = () =>
      this.#ledger.submitOrder(
        key,
        hashMessage(Tag.EXIT_ORDER, ExitOrder, order),
        (signature) => ({
          type: 'exit',
          order,
          signature,
          state: evidence.state?.state,
          credit: evidence.credit?.credit,
        }),
        options,
      );
    await submitExit().catch(async (error: unknown) => {
      if (!hasErrorCode(error, 'claim_rejected')) throw error;
      // An exit without a state needs a balance, which the ledger may know only from these claims.
      await this.#fileSupportingClaims(options);
      await submitExit();
    });
    await this.#fileSupportingClaims(options);
    return pollLedger(network, options, 'the exit is not in a ledger block yet', async (pollOptions) => {
      const exit = await this.findExit(pollOptions);
      return exit?.phase !== 'queued' && exit;
    });
  }

  async findExit(options: CallOptions): Promise<ExitView | undefined> {
    const { state } = this.parts;
    const hadExit = state.hasExit;
    const exit = await this.#ledger.findExit(state.address, options);
    // Earlier releases also recorded a queued exit, which the ledger may have lost.
    if (hadExit && !exit) state.hasExit = false;
    // The ledger's queue is not durable. A store that cannot record an exit must not hide it.
    if (exit && exit.phase !== 'queued') state.hasExit = true;
    await state.save().catch(() => undefined);
    return exit;
  }

  waitForPayout(options: CallOptions): Promise<ExitView> {
    return pollLedger(this.parts.network, options, 'the exit is not paid yet', async (pollOptions) => {
      const exit = await this.findExit(pollOptions);
      if (!exit) throw new NereidError(`${this.parts.state.address} has no exit`);
      return exit.phase === 'paid' && exit;
    });
  }

  /** Files the payments and withdrawals that a lost zone's books may lack. */
  async #fileSupportingClaims(options: CallOptions): Promise<void> {
    const { network, state } = this.parts;
    await this.#ledger.getHead(options);
    const { covered, later } = (await state.loadCredits()).splitAtBooks();
    const receipts = later.flatMap((record) => buildReceipt(record) ?? []);
    const listDebits = (expectedStatus: string) =>
      state
        .listUnsettledRecords()
        .flatMap((record) => (record.status === expectedStatus ? record.state.debit : []));
    const debits = listDebits('pending');
    const proofs = listDebits('withdrawal').map((debit): Proof => ({ type: 'withdrawal', debit }));
    if (covered && later.length > 0)
      proofs.push({ type: 'challenge', channel: state.address, credit: covered.credit });
    while (debits.length > 0)
      proofs.push({ type: 'payments', debits: debits.splice(0, MAX_CLAIM_PAYMENT_COUNT), receipts: [] });
    while (receipts.length > 0)
      proofs.push({ type: 'payments', debits: [], receipts: receipts.splice(0, MAX_CLAIM_PAYMENT_COUNT) });
    await this.#ledger.submitProofs(proofs, options);
    await checkUnpaidWithdrawals(network, state, options.signal);
  }
}
