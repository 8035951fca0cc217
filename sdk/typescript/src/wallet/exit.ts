import type { Channel } from '../client/channel.js';
import type { CallOptions } from '../client/deadline.js';
import { buildReceipt } from '../client/entries.js';
import { hasErrorCode } from '../client/http.js';
import { Ledger, pollLedger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { parseAddress } from '../encoding/address.js';
import { NereidError } from '../errors.js';
import { type Claim, ExitOrder, type ExitView } from '../protocol/claims.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { hashMessage, Tag } from '../protocol/messages.js';
import { type KeyChannels, WATCHTOWER_TIMEOUT_MILLIS } from './key-channels.js';
import { splitAtBooks } from './recent-credits.js';
import type { WalletState } from './wallet-state.js';

const MAX_CLAIM_ITEM_COUNT = 64;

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

  /** Stores the newest evidence that the zone or any watchtower still serves. */
  async refreshEvidence(options: CallOptions): Promise<void> {
    const { network, channel, state, keyChannels } = this.parts;
    const timeoutMillis = Math.min(
      WATCHTOWER_TIMEOUT_MILLIS,
      (options.timeoutMillis ?? network.timeoutMillis) / 2,
    );
    await network.runCall({ ...options, timeoutMillis }, async (signal) => {
      const watchtowers = keyChannels.listStaleChannels(parseAddress(state.address).zone, state);
      const fromWatchtowers = Promise.allSettled(watchtowers.map((source) => source.getEvidence({ signal })));
      // The zone's answer is the newest. No failure of a server may prevent an exit.
      await channel.getEvidence({ signal }).catch(() => fromWatchtowers);
    });
  }

  async fileExit(options: CallOptions): Promise<ExitView> {
    const { network, state, key } = this.parts;
    await this.refreshEvidence(options);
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
      // An exit needs a balance, which the ledger may know only from these claims.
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
    const exit = await this.#ledger.findExit(this.parts.state.address, options);
    // The exit is on the ledger, so a store that cannot record it must not hide it.
    if (exit) await this.parts.state.acceptExit().catch(() => undefined);
    return exit;
  }

  waitForPayout(options: CallOptions): Promise<ExitView> {
    return pollLedger(this.parts.network, options, 'the exit is not paid yet', async (pollOptions) => {
      const exit = await this.findExit(pollOptions);
      if (!exit) throw new NereidError(`${this.parts.state.address} has no exit`);
      return exit.phase === 'paid' && exit;
    });
  }

  /** Files the payments that a lost zone's books may lack. The ledger rejects them while the zone is live. */
  async #fileSupportingClaims(options: CallOptions): Promise<void> {
    const { state } = this.parts;
    const { zones } = (await this.#ledger.getHead(options)).summary;
    const booksHeight = zones[parseAddress(state.address).zone]?.booksHeight ?? 0n;
    const { covered, later } = splitAtBooks(state.listCredits(), booksHeight);
    const receipts = later.flatMap((record) => buildReceipt(record) ?? []);
    const debits = state.listPendingRecords().map((record) => record.state.debit);
    const claims: Claim[] = receipts.length > 0 ? [{ type: 'payments', debits: [], receipts }] : [];
    if (covered && later.length > 0)
      claims.push({ type: 'challenge', channel: state.address, credit: covered.credit });
    while (debits.length > 0)
      claims.push({ type: 'payments', debits: debits.splice(0, MAX_CLAIM_ITEM_COUNT), receipts: [] });
    await Promise.all(
      claims.map((claim) =>
        this.#ledger.submitClaim(claim, options).catch((error: unknown) => {
          if (!hasErrorCode(error, 'claim_rejected')) throw error;
        }),
      ),
    );
  }
}
