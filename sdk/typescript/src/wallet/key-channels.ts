import { Channel, type ChannelObserver } from '../client/channel.js';
import { type CallOptions, ignoreTimeout, runWithDeadline, sleep } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { Ledger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { formatAddress, parseAddress } from '../encoding/address.js';
import { TimeoutError, ZoneSealedError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import type { Delegation } from '../protocol/signing.js';
import { searchDebit } from './debit-search.js';
import { FirstPaymentFlag } from './first-payment-flag.js';
import type { PaymentKey } from './references.js';

/** Allows for one silent watchtower. */
export const WATCHTOWER_TIMEOUT_MILLIS = 6000;
/** Over HTTP/1.1 each takes a TLS handshake, and 16 of those time out at 128 kbit/s (journal/added-zones.md). */
const MAX_CONCURRENT_ZONE_READS = 6;
/** A zone that answers sooner saves the download of a ledger head. */
const REGISTRATION_CHECK_DELAY_MILLIS = 1000;
const CONNECTION_CHECK_MILLIS = 2000;
/** Allows for one silent node, and then 47 KB on a slow link. */
const HEAD_TIMEOUT_MILLIS = 8000;

export interface Standing {
  /** A `closed` channel's chain has ended. A `silent` zone may hold payments that it will still release. */
  readonly phase: 'open' | 'closed' | 'silent' | 'lost';
  /** Absent unless an open zone, or a silent one's watchtowers, answered. */
  readonly hasPaid?: boolean;
  /** Whether an open channel without payments has its `FirstPaymentFlag`. Read only on request. */
  readonly isFlagged?: boolean;
}

/** Reads one key's channels, in any zone, from the watchtowers, which outlive their zones. */
export class KeyChannels {
  readonly #channels = new Map<number, Channel>();
  readonly #zoneChannels = new Map<number, Channel>();
  /** Zones whose watchtowers are lost, by the ledger, and did not answer. */
  readonly #lostZones = new Set<number>();

  constructor(
    private readonly network: Network,
    private readonly key: SigningKey,
    /** Present if `key` is a device's, which reads only this channel. */
    readonly delegation?: Delegation,
  ) {}

  get homeZone(): number | undefined {
    return this.delegation ? parseAddress(this.delegation.terms.channel).zone : this.key.homeZone;
  }

  /** Its reads reflect every final payment, or fail. */
  getChannel(zone: number): Channel {
    const channel =
      this.#channels.get(zone) ??
      new Channel(this.network, { ...this.#getAccess(zone), useWatchtowers: true });
    this.#channels.set(zone, channel);
    return channel;
  }

  /** Like `getChannel`, with an observer. */
  createObservedChannel(zone: number, observer?: ChannelObserver): Channel {
    return new Channel(this.network, { ...this.#getAccess(zone), useWatchtowers: true }, observer);
  }

  getFlag(zone: number): FirstPaymentFlag {
    return new FirstPaymentFlag(this.network, this.key, zone);
  }

  /** Asks `zone` itself, since its watchtowers cannot tell whether an unsealed zone has more payments. */
  async readStanding(zone: number, needsFlag: boolean, signal: AbortSignal): Promise<Standing> {
    const channel = this.#zoneChannels.get(zone) ?? new Channel(this.network, this.#getAccess(zone));
    this.#zoneChannels.set(zone, channel);
    try {
      const standing = await this.#tryRead(signal, async (readSignal): Promise<Standing> => {
        const { exiting, sequence } = await channel.getView({ signal: readSignal });
        const hasPaid = sequence > 0n;
        if (exiting) return { phase: 'closed', hasPaid };
        const isFlagged = needsFlag && !hasPaid && (await this.getFlag(zone).isSet(readSignal));
        return { phase: 'open', hasPaid, isFlagged };
      });
      if (standing) return standing;
    } catch (error) {
      if (!(error instanceof ZoneSealedError)) throw error;
    }
    if (await this.checkFreeze(zone, signal)) return { phase: 'closed' };
    if (this.network.isKnownLost(zone)) return { phase: 'lost' };
    if (await this.#tryRead(signal, (readSignal) => this.#isExitApproved(zone, readSignal)))
      return { phase: 'closed' };
    const evidence = await this.#tryRead(signal, (readSignal) =>
      this.getChannel(zone).getEvidence({ signal: readSignal }),
    );
    return { phase: 'silent', hasPaid: evidence && evidence.state !== undefined };
  }

  /** Returns whether the books of `zone` are frozen. Without a ledger head, the result is false. */
  async checkFreeze(zone: number, signal: AbortSignal): Promise<boolean> {
    if (!this.network.isKnownFrozen(zone)) await this.#refreshHead(signal);
    return this.network.isKnownFrozen(zone);
  }

  /** Rejects unless some node answers at once. */
  async checkConnection(signal: AbortSignal): Promise<void> {
    await runWithDeadline({ signal }, CONNECTION_CHECK_MILLIS, (readSignal) =>
      this.network.topology.fetchZones(readSignal),
    );
  }

  /** Returns one reader for each watchtower. What it returns is proof, but what it lacks is not. */
  listStaleChannels(zone: number, observer?: ChannelObserver): Channel[] {
    return this.network
      .getZone(zone)
      .singleWatchtowers.map(
        (staleWatchtower) =>
          new Channel(this.network, { ...this.#getAccess(zone), staleWatchtower }, observer),
      );
  }

  /** Asks the network, since `client.json` may lack an added zone. */
  async fetchOtherZones(ownZone: number, signal: AbortSignal): Promise<number[]> {
    return (await this.network.topology.fetchZones(signal)).filter((zone) => zone !== ownZone);
  }

  /** Returns whether the key has a channel in each of `zones`, or undefined where nobody answers. */
  checkZones(zones: readonly number[], signal: AbortSignal): Promise<(boolean | undefined)[]> {
    return mapConcurrently(
      zones,
      (zone) => this.#tryRead(signal, (readSignal) => this.#hasChannel(zone, readSignal)),
      MAX_CONCURRENT_ZONE_READS,
    );
  }

  /**
   * Returns those of `zones` in which the key has a channel, and those for which that is unknown. A channel
   * may have payments and no exit, so the lack of an exit counts only once the watchtowers are lost.
   */
  async searchZones(zones: readonly number[], signal: AbortSignal) {
    const answers = await this.checkZones(zones, signal);
    if (zones.some((zone, index) => answers[index] === undefined && !this.network.isKnownLost(zone)))
      await this.#refreshHead(signal);
    const isUsed = await mapConcurrently(
      [...zones.entries()],
      async ([index, zone]) =>
        answers[index] ?? this.#tryRead(signal, (readSignal) => this.#queryLedger(zone, readSignal)),
      MAX_CONCURRENT_ZONE_READS,
    );
    return {
      usedZones: zones.filter((_, index) => isUsed[index]),
      unknownZones: zones.filter((_, index) => isUsed[index] === undefined),
    };
  }

  /**
   * Omits the `zones` in whose channel the owner has not begun to pay, since anyone can open one.
   *
   * The watchtowers hold a flag before its wallet signs anything, so their answer is enough. But an imported
   * key may come from an earlier release, which set no flag, and whose first payment may be in the zone's log
   * alone. Its first search therefore needs the zone's own answer.
   */
  async omitUnusedChannels(
    zones: readonly number[],
    isFirstSearch: boolean,
    signal: AbortSignal,
  ): Promise<number[]> {
    const isUsed = await mapConcurrently(
      zones,
      (zone) => this.#checkUse(zone, isFirstSearch, signal),
      MAX_CONCURRENT_ZONE_READS,
    );
    return zones.filter((_, index) => isUsed[index]);
  }

  /** Returns the debit that paid `payment` from one of `zones`. It waits for a zone unless that is lost. */
  async findDebit(
    zones: readonly number[],
    payment: PaymentKey,
    signal: AbortSignal,
  ): Promise<Debit | undefined> {
    const debits = await Promise.all(zones.map((zone) => this.#searchZone(zone, payment, signal)));
    return debits.find((debit) => debit !== undefined);
  }

  /** Returns the debit of `payment` if any single watchtower of `zone` holds it. */
  async findProof(
    zone: number,
    payment: PaymentKey,
    signal: AbortSignal,
    observer?: ChannelObserver,
  ): Promise<Debit | undefined> {
    const options = { signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS };
    const results = await Promise.all(
      this.listStaleChannels(zone, observer).map(({ debits }) =>
        ignoreTimeout(searchDebit(debits, payment, options)),
      ),
    );
    const debits = results.flatMap((result) => result?.debit ?? []);
    return debits.find(({ status }) => status !== 'pending') ?? debits[0];
  }

  async #checkUse(zone: number, isFirstSearch: boolean, signal: AbortSignal): Promise<boolean> {
    try {
      return await runWithDeadline({ signal }, WATCHTOWER_TIMEOUT_MILLIS, (readSignal) =>
        this.getFlag(zone).findFlagOrPayment(!isFirstSearch, readSignal),
      );
    } catch (error) {
      if (error instanceof ZoneSealedError) return true;
      if (!(error instanceof TimeoutError) || signal.aborted) throw error;
      // A stored channel needs its zone or its chain's end, so an open one is asked about again instead.
      if (isFirstSearch || (await this.#queryLedger(zone, signal)) !== undefined) return true;
      throw error;
    }
  }

  async #refreshHead(signal: AbortSignal): Promise<void> {
    await ignoreTimeout(this.network.fetchHead({ signal, timeoutMillis: HEAD_TIMEOUT_MILLIS }), signal);
  }

  #tryRead<T>(signal: AbortSignal, read: (signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    return ignoreTimeout(runWithDeadline({ signal }, WATCHTOWER_TIMEOUT_MILLIS, read), signal);
  }

  /** An unregistered zone never answers, and a registered one must not wait for the ledger. */
  #hasChannel(zone: number, signal: AbortSignal): Promise<boolean> {
    const answer = this.getChannel(zone)
      .getEvidence({ signal })
      .then(({ credit }) => credit !== undefined);
    const isRegistered = sleep(REGISTRATION_CHECK_DELAY_MILLIS, signal, `zone ${zone} is silent`)
      .then(() => this.network.isRegistered(zone, { signal }))
      .catch(() => undefined);
    return Promise.race([answer, isRegistered.then((value) => (value === false ? false : answer))]);
  }

  /** An approval ends the channel's chain. A seal starts the challenge window too, but ends no chain. */
  async #isExitApproved(zone: number, signal: AbortSignal): Promise<boolean> {
    const exit = await new Ledger(this.network).findExit(this.#getAccess(zone).address, { signal });
    return exit?.phase === 'challenge_window'
      ? !(await this.network.isCurrentlySealed(zone, { signal }))
      : exit?.phase === 'due' || exit?.phase === 'paid';
  }

  async #queryLedger(zone: number, signal: AbortSignal): Promise<boolean | undefined> {
    if (await new Ledger(this.network).findExit(this.#getAccess(zone).address, { signal })) return true;
    return this.network.isKnownLost(zone) ? false : undefined;
  }

  async #searchZone(zone: number, payment: PaymentKey, signal: AbortSignal): Promise<Debit | undefined> {
    if (this.#lostZones.has(zone)) return undefined;
    const options: CallOptions = { signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS };
    try {
      return (await searchDebit(this.getChannel(zone).debits, payment, options)).debit;
    } catch (error) {
      if (!(error instanceof TimeoutError)) throw error;
      if (!this.network.isKnownLost(zone)) await this.#refreshHead(signal);
      if (!this.network.isKnownLost(zone)) throw error;
    }
    // Some may have returned. Their silence counts only if an answer before and after it shows a connection.
    await this.network.topology.fetchZones(signal);
    const results = await Promise.all(
      this.listStaleChannels(zone).map(({ debits }) =>
        ignoreTimeout(searchDebit(debits, payment, options), signal),
      ),
    );
    if (results.every((result) => result === undefined)) {
      await this.checkConnection(signal);
      this.#lostZones.add(zone);
    }
    return results.find((result) => result?.debit)?.debit;
  }

  #getAccess(zone: number) {
    const { key, delegation } = this;
    return { address: delegation?.terms.channel ?? formatAddress(zone, key.publicKey), key, delegation };
  }
}
