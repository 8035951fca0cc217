import { ignoreTimeout } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { parseAddress } from '../encoding/address.js';
import { TimeoutError } from '../errors.js';
import type { KeyChannels } from './key-channels.js';
import type { PaymentKey } from './references.js';
import type { WalletState } from './wallet-state.js';

/** For this long, a search that can do without a silent zone waits only `RECHECK_MILLIS` for it. */
const SILENCE_MEMORY_MILLIS = 60_000;
const RECHECK_MILLIS = 2000;

/**
 * Finds the key's payments in other zones. A key pays from one channel at a time, so a channel that pays
 * needs no search for further ones: only one that is about to start, or is closed (docs/payments.md).
 */
export class OtherChannels {
  /** Names the zones that block the search. */
  failure: TimeoutError | undefined;
  readonly #zone: number;
  /** For each open channel, whether it has a payment or a `FirstPaymentFlag`. */
  readonly #hasPaid = new Map<number, boolean>();
  readonly #silentAt = new Map<number, number>();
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
    return this.state.sequence === 0n && !this.#hasSearchedAfterFlag;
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
   * head and the exit of the wallet's own channel.
   */
  async findDebits(
    payments: readonly PaymentKey[],
    ownHead: Promise<unknown> | undefined,
    signal: AbortSignal,
  ): Promise<(Debit | undefined)[]> {
    const { state } = this;
    // A random reference has no earlier payment.
    const hasReferences = payments.length > 0;
    if (!hasReferences && state.sequence > 0n) return [];
    const followsFlag = this.#isOwnFlagSet;
    const wasClosed = this.#isOwnChannelClosed();
    const needsEveryZone = hasReferences && (!state.earlierZones || wasClosed);
    const isFullSearch = needsEveryZone || !state.isSearchFinal;
    const retriedZones = state.unsearchedZones.filter((zone) => !this.#silentAt.has(zone));
    const foundZones = needsEveryZone
      ? await this.#searchEveryZone(signal)
      : await this.#searchAnsweringZones(isFullSearch ? undefined : retriedZones, signal);
    const zones = [...new Set([...(state.earlierZones ?? []), ...foundZones])];
    const endsKnown = await mapConcurrently(zones, (zone) => this.#checkChannel(zone, ownHead, signal));
    const searchedZones = zones.filter((zone) => state.earlierZones?.includes(zone) ?? true);
    const debits = await mapConcurrently(searchedZones.length > 0 ? payments : [], (payment) =>
      this.keyChannels.findDebit(searchedZones, payment, signal),
    );
    await ownHead;
    if (!wasClosed && this.#isOwnChannelClosed()) return this.findDebits(payments, undefined, signal);
    // The own zone may have been silent for the same outage, which has now ended.
    if (ownHead && state.sequence === 0n && this.#silentAt.size > 0)
      return this.findDebits(payments, undefined, signal);
    if (isFullSearch && state.sequence > 0n) state.isSearchFinal = true;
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

  /**
   * Takes the channel's first payment, which this wallet signed directly after a search. Another channel
   * without payments is then read only once more, in case it started at the same time. The caller saves.
   */
  acceptFirstPayment(): void {
    this.state.isSearchFinal = true;
    for (const zone of this.#hasPaid.keys()) {
      this.#forgetChannel(zone);
      this.state.unsearchedZones = [...new Set([...this.state.unsearchedZones, zone])];
    }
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
      this.#hasPaid.set(zone, hasPaid === true || isFlagged === true);
    return phase === 'open';
  }

  /** Repeats only the reads that got no answer, so that it makes progress on a slow link. */
  async #searchEveryZone(signal: AbortSignal): Promise<number[]> {
    let zones = await this.keyChannels.fetchOtherZones(this.#zone, signal);
    const foundZones: number[] = [];
    while (zones.length > 0) {
      const { usedZones, unknownZones } = await this.keyChannels.searchZones(zones, signal);
      foundZones.push(...usedZones);
      zones = unknownZones;
      if (zones.length > 0) {
        this.failure = new TimeoutError(
          `cannot search for the key's earlier payments: the watchtowers of zone ${zones.join(', ')} do not answer`,
        );
      }
    }
    this.state.unsearchedZones = [];
    await this.state.addEarlierZones(foundZones);
    return foundZones;
  }

  async #forgetEndedSilences(signal: AbortSignal): Promise<void> {
    await mapConcurrently([...this.#silentAt.keys()], async (zone) => {
      const options = { signal, timeoutMillis: RECHECK_MILLIS };
      if (await ignoreTimeout(this.keyChannels.getChannel(zone).getEvidence(options), signal))
        this.#silentAt.delete(zone);
    });
  }

  /** Searches `selectedZones`, or else all, and leaves the silent ones to the next start. */
  async #searchAnsweringZones(selectedZones: number[] | undefined, signal: AbortSignal): Promise<number[]> {
    const { state, keyChannels } = this;
    if (selectedZones?.length === 0) return [];
    const otherZones = await keyChannels.fetchOtherZones(this.#zone, signal);
    if (!selectedZones) await this.#forgetEndedSilences(signal);
    const zones = (selectedZones ?? otherZones).filter(
      (zone) => performance.now() - (this.#silentAt.get(zone) ?? -Infinity) > SILENCE_MEMORY_MILLIS,
    );
    const { usedZones, unknownZones } = await keyChannels.searchZones(zones, signal);
    // Silence says something about a server only if the device is online.
    if (unknownZones.length > 0) await keyChannels.checkConnection(signal);
    for (const zone of unknownZones) this.#silentAt.set(zone, performance.now());
    state.unsearchedZones = [
      ...state.unsearchedZones.filter((zone) => !zones.includes(zone)),
      ...unknownZones,
    ];
    if (state.earlierZones || state.unsearchedZones.length === 0) await state.addEarlierZones(usedZones);
    return usedZones;
  }
}
