import type { Debit } from '../client/entries.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { parseAddress } from '../encoding/address.js';
import { TimeoutError } from '../errors.js';
import type { KeyChannels } from './key-channels.js';
import type { PaymentKey } from './references.js';
import type { WalletState } from './wallet-state.js';

/**
 * Finds the key's payments in other zones. A key pays from one channel at a time, so a channel that pays
 * needs no search for further ones: only one that is about to start, or is closed (docs/payments.md).
 * A search needs an answer about every zone, since a copy of the key may have paid in any.
 *
 * A key's home channel counts as paying from the start: every copy of the key knows its home, and signs
 * nothing elsewhere until that channel is closed. While it is open, nothing can be found.
 */
export class OtherChannels {
  /** Names the zones that block the search. */
  failure: TimeoutError | undefined;
  readonly #zone: number;
  /** For each open channel, whether it has a payment or a `FirstPaymentFlag`, or is the key's home. */
  readonly #hasPaid = new Map<number, boolean>();
  #isOwnFlagSet = false;
  #hasSearchedAfterFlag = false;

  constructor(
    private readonly network: Network,
    private readonly state: WalletState,
    private readonly keyChannels: KeyChannels,
  ) {
    this.#zone = parseAddress(state.address).zone;
  }

  /** Whether the next transfer needs `setOwnFlag`, and a search after it. */
  needsSearchAfterFlag(): boolean {
    return !this.#isHomeChannel() && this.state.sequence === 0n && !this.#hasSearchedAfterFlag;
  }

  /** Whether `findDebits` reads another zone for a reference. */
  needsOtherZones(): boolean {
    return this.#needsSearch() || this.state.earlierZones?.length !== 0;
  }

  async setOwnFlag(signal: AbortSignal): Promise<void> {
    if (!this.#isOwnFlagSet) await this.keyChannels.getFlag(this.#zone).set(signal);
    this.#isOwnFlagSet = true;
  }

  /** Whether another open channel has begun to pay. Its stores search no more, so this one must not start. */
  hasPayingChannel(): boolean {
    return [...this.#hasPaid.values()].includes(true);
  }

  /**
   * Returns the debit of each of `payments` in another zone. `ownHead` completes once the state holds the
   * head and the exit of the wallet's own channel. With `failsAfterExit`, an exited wallet throws
   * a `TimeoutError` once a zone has been silent for one search.
   */
  async findDebits(
    payments: readonly PaymentKey[],
    ownHead: Promise<unknown> | undefined,
    signal: AbortSignal,
    failsAfterExit = false,
  ): Promise<(Debit | undefined)[]> {
    const { state } = this;
    // A random reference has no earlier payment.
    const hasReferences = payments.length > 0;
    if (!hasReferences && state.sequence === 0n) await ownHead;
    if (!hasReferences && state.sequence > 0n) return [];
    const followsFlag = this.#isOwnFlagSet;
    const wasClosed = this.#isOwnChannelClosed();
    const needsSearch = this.#needsSearch();
    if (needsSearch) await this.#searchEveryZone(signal, failsAfterExit);
    const zones = state.earlierZones ?? [];
    const endsKnown = await mapConcurrently(zones, (zone) => this.#checkChannel(zone, ownHead, signal));
    const searchedZones = zones.filter((zone) => state.earlierZones?.includes(zone));
    const debits = await mapConcurrently(searchedZones.length > 0 ? payments : [], (payment) =>
      this.keyChannels.findDebit(searchedZones, payment, signal),
    );
    await ownHead;
    if (!wasClosed && this.#isOwnChannelClosed())
      return this.findDebits(payments, undefined, signal, failsAfterExit);
    if (needsSearch && state.sequence > 0n) state.isSearchFinal = true;
    const silentZones = zones.filter((_, index) => !endsKnown[index]);
    const needsEnds = hasReferences ? debits.includes(undefined) : state.sequence === 0n;
    if (silentZones.length > 0 && needsEnds) {
      this.failure = new TimeoutError(
        `cannot read the key's last payments in zone ${silentZones.join(', ')}, which neither answers nor has frozen books`,
      );
      throw this.failure;
    }
    this.failure = undefined;
    this.#hasSearchedAfterFlag ||= followsFlag && silentZones.length === 0;
    return debits;
  }

  /** Keeps the search after the flag, in case the transfer's call ends without an answer. The caller saves. */
  recordFirstTransfer(): void {
    this.state.isFirstTransferSigned ||= this.#hasSearchedAfterFlag;
  }

  /**
   * Takes the channel's first payment, which this wallet signed directly after a search. Another channel
   * without payments cannot start any more, so it is forgotten. The caller saves.
   */
  acceptFirstPayment(): void {
    this.state.isSearchFinal = true;
    for (const zone of this.#hasPaid.keys()) this.#forgetChannel(zone);
  }

  #isHomeChannel(): boolean {
    return this.#zone === this.keyChannels.homeZone;
  }

  #needsSearch(): boolean {
    // The owner has searched before the grant, and a device can read no other channel.
    if (this.keyChannels.delegation) return false;
    if (this.#isHomeChannel()) return this.#isOwnChannelClosed();
    const { earlierZones, isSearchFinal } = this.state;
    return !earlierZones || !(isSearchFinal || this.#hasStartedPaying()) || this.#isOwnChannelClosed();
  }

  /**
   * Whether a state has followed this store's flag, search and first transfer. An open transfer does not count:
   * a wallet of an earlier release, which reads no flag, may have paid since.
   */
  #hasStartedPaying(): boolean {
    return this.state.isFirstTransferSigned && this.state.sequence > 0n;
  }

  #isOwnChannelClosed(): boolean {
    return this.state.hasExit || this.network.isKnownSealed(this.#zone);
  }

  #forgetChannel(zone: number): void {
    this.#hasPaid.delete(zone);
    this.state.earlierZones = this.state.earlierZones?.filter((other) => other !== zone);
  }

  /** Returns whether the watchtowers of `zone` have every payment that the key's channel there has made. */
  async #checkChannel(
    zone: number,
    ownHead: Promise<unknown> | undefined,
    signal: AbortSignal,
  ): Promise<boolean> {
    const { state } = this;
    if (state.closedZones.includes(zone)) return true;
    const { phase, hasPaid, isFlagged } = await this.keyChannels.readStanding(
      zone,
      state.sequence === 0n,
      signal,
    );
    if (phase === 'closed') state.closedZones = [...new Set([...state.closedZones, zone])];
    if (phase === 'closed' || phase === 'lost') {
      this.#hasPaid.delete(zone);
      return true;
    }
    // Anyone can open a channel for the key, and only its owner can pay from it.
    if (hasPaid === false) await ownHead;
    if (hasPaid === false && state.sequence > 0n && !this.#isOwnChannelClosed()) {
      this.#forgetChannel(zone);
      return true;
    }
    // A slower, earlier read must not undo a later one.
    if (phase === 'open' && !this.#hasPaid.get(zone))
      this.#hasPaid.set(zone, hasPaid === true || isFlagged === true || zone === this.keyChannels.homeZone);
    return phase === 'open';
  }

  /** Repeats only the reads that got no answer, so that it makes progress on a slow link. */
  async #searchEveryZone(signal: AbortSignal, failsAfterExit: boolean): Promise<void> {
    const { state, keyChannels } = this;
    const isFirstSearch = !state.earlierZones;
    let zones = (await keyChannels.fetchOtherZones(this.#zone, signal)).filter(
      (zone) => !state.earlierZones?.includes(zone),
    );
    const foundZones: number[] = [];
    // The read of the own channel's head may show meanwhile that the first transfer was signed.
    while (zones.length > 0 && this.#needsSearch()) {
      const { usedZones, unknownZones } = await keyChannels.searchZones(zones, signal);
      foundZones.push(...(await keyChannels.omitUnusedChannels(usedZones, isFirstSearch, signal)));
      zones = unknownZones;
      if (zones.length > 0) {
        this.failure = new TimeoutError(
          `cannot search for the key's earlier payments: the watchtowers of zone ${zones.join(', ')} do not answer`,
        );
        if (failsAfterExit && state.hasExit) throw this.failure;
      }
    }
    if (isFirstSearch || foundZones.length > 0) await state.addEarlierZones(foundZones);
  }
}
