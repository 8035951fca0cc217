import { Channel, type ChannelObserver } from '../client/channel.js';
import { type CallOptions, ignoreTimeout, runWithDeadline, sleep } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { Ledger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import { formatAddress } from '../encoding/address.js';
import { TimeoutError } from '../errors.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { searchDebit } from './debit-search.js';
import type { PaymentKey } from './references.js';

/** Allows for one silent watchtower. */
export const WATCHTOWER_TIMEOUT_MILLIS = 6000;
/** Over HTTP/1.1 each takes a TLS handshake, and 16 of those time out at 128 kbit/s (journal/added-zones.md). */
const MAX_CONCURRENT_ZONE_READS = 6;
/** A zone that answers sooner saves the download of a ledger head. */
const REGISTRATION_CHECK_DELAY_MILLIS = 1000;
const CONNECTION_CHECK_MILLIS = 2000;

/** Reads one key's channels, in any zone, from the watchtowers, which outlive their zones. */
export class KeyChannels {
  readonly #channels = new Map<number, Channel>();
  /** Sealed zones whose watchtowers did not answer. */
  readonly #lostZones = new Set<number>();

  constructor(
    private readonly network: Network,
    private readonly key: SigningKey,
  ) {}

  /** Its reads reflect every final payment, or fail. */
  getChannel(zone: number): Channel {
    const channel =
      this.#channels.get(zone) ??
      new Channel(this.network, { ...this.#getAccess(zone), useWatchtowers: true });
    this.#channels.set(zone, channel);
    return channel;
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
   * may have payments and no exit, so the lack of an exit counts only after a seal.
   */
  async searchZones(zones: readonly number[], signal: AbortSignal) {
    const answers = await this.checkZones(zones, signal);
    if (zones.some((zone, index) => answers[index] === undefined && !this.network.isKnownSealed(zone)))
      await ignoreTimeout(this.network.fetchHead({ signal }), signal);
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

  async #queryLedger(zone: number, signal: AbortSignal): Promise<boolean | undefined> {
    if (await new Ledger(this.network).findExit(this.#getAccess(zone).address, { signal })) return true;
    return this.network.isKnownSealed(zone) ? false : undefined;
  }

  async #searchZone(zone: number, payment: PaymentKey, signal: AbortSignal): Promise<Debit | undefined> {
    if (this.#lostZones.has(zone)) return undefined;
    const options: CallOptions = { signal, timeoutMillis: WATCHTOWER_TIMEOUT_MILLIS };
    try {
      return (await searchDebit(this.getChannel(zone).debits, payment, options)).debit;
    } catch (error) {
      if (!(error instanceof TimeoutError) || !(await this.network.isSealed(zone, options))) throw error;
    }
    // Silence means a loss only if the device is online, which an answer before and after it shows.
    await this.network.topology.fetchZones(signal);
    const results = await Promise.all(
      this.listStaleChannels(zone).map(({ debits }) =>
        ignoreTimeout(searchDebit(debits, payment, options), signal),
      ),
    );
    if (results.every((result) => result === undefined)) {
      await runWithDeadline({ signal }, CONNECTION_CHECK_MILLIS, (readSignal) =>
        this.network.topology.fetchZones(readSignal),
      );
      this.#lostZones.add(zone);
    }
    return results.find((result) => result?.debit)?.debit;
  }

  #getAccess(zone: number) {
    return { address: formatAddress(zone, this.key.publicKey), key: this.key };
  }
}
