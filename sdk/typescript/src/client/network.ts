import type { ValueOf } from '../encoding/codec.js';
import { InputError, ZoneSealedError } from '../errors.js';
import type { DebitEvidence } from '../protocol/channel-types.js';
import { verifyDisputes } from '../protocol/exit-attestations.js';
import { AuditedHead, type Genesis, type LedgerHead } from '../protocol/ledger-types.js';
import { Verifier } from '../protocol/verifier.js';
import type { FetchLedgerHead } from '../protocol/zone-keys.js';
import { type CallOptions, ignoreTimeout, runWithDeadline, sleep } from './deadline.js';
import type { Fetch } from './http.js';
import { NetworkClock } from './network-clock.js';
import { type GroupOptions, NodeGroup } from './node-group.js';
import { type ClientConfig, MAX_ZONE_COUNT, TopologyFollower, type TopologyOptions } from './topology.js';

export interface ClientOptions extends TopologyOptions {
  /** The default limit of a call, retries included: 30 s. */
  readonly timeoutMillis?: number;
  /** Replaces the global `fetch`, for example to use a proxy. */
  readonly fetch?: Fetch;
  /**
   * Returns the time since the device's boot, which setting the wall clock must not change. With it, a wallet
   * pays without reading its channel first. `loadClient` supplies it. In a browser, return the time at which your
   * server sent the page, plus `performance.now()`.
   */
  readonly getUptimeMillis?: () => number;
}

export interface SingleWatchtower {
  readonly nodes: NodeGroup;
  /** Its index among its zone's watchtowers, by which a gateway selects it. */
  readonly index: number;
}

export interface ZoneNodes {
  /** The gateways, or else the zone's replicas. */
  readonly replicas: NodeGroup;
  readonly streams: NodeGroup;
  readonly watchtowers: NodeGroup;
  /** The watchtowers without the gateways, which do not serve the feed. */
  readonly feed: NodeGroup;
  /** Each watchtower by itself, directly and through the gateways, for reads that need no quorum. */
  readonly singleWatchtowers: readonly SingleWatchtower[];
}

/** Allows for one silent node, and then a slow link. */
const HEAD_TIMEOUT_MILLIS = 15_000;
/** A gateway's keep-alive is due after 35 s, and a replica's after 5 s. Reopening takes up to 2 s more. */
const STREAM_IDLE_MILLIS = { gateway: 42_000, replica: 15_000 };
/** A gateway holds a request for up to 4 s during an election. */
const GATEWAY_IDLE_MILLIS = 5000;
const MAX_SEAL_CHECK_WAIT_MILLIS = 1000;
const SEAL_CHECK_INTERVAL_BLOCKS = 5;
const WATCHTOWER_INDICES = [0, 1, 2];

/** The nodes of one network and its verifiers, shared by a client's channels and wallets. */
export class Network {
  readonly genesis: Genesis;
  /** For evidence from anywhere. It learns of retired keys before it accepts anything. */
  readonly verifier: Verifier;
  /** For the answers of the network's own nodes. It waits for the ledger only to learn a new key. */
  readonly answerVerifier: Verifier;
  readonly clock: NetworkClock = new NetworkClock(
    () => this.#headSources,
    async (options) => (await this.#fetchCurrentHead(options)).signedHeader.header.time,
  );
  readonly timeoutMillis: number;
  readonly getUptimeMillis: ClientOptions['getUptimeMillis'];
  readonly topology: TopologyFollower;
  readonly ledger: NodeGroup;
  readonly watchtowers: NodeGroup;
  /** Tells a wallet of the payouts that its caller has waited for. */
  readonly paidWithdrawals = new WeakSet<DebitEvidence>();
  readonly #headSources: NodeGroup;
  readonly #hedging: GroupOptions = { countGateways: () => this.topology.gateways.length };
  readonly #fetch: Fetch;
  readonly #zones: (ZoneNodes | undefined)[] = [];
  #head: ValueOf<typeof AuditedHead> | undefined;
  #nextSealCheckAt = -Infinity;

  constructor(config: ClientConfig, options: ClientOptions) {
    const { genesis } = config;
    this.#fetch = options.fetch ?? ((url, init) => fetch(url, init));
    const topology = (this.topology = new TopologyFollower(config, this.#fetch, options));
    this.genesis = genesis;
    this.getUptimeMillis = options.getUptimeMillis;
    this.timeoutMillis = options.timeoutMillis ?? 30_000;
    const createPublicGroup = (...namePrefixes: string[]) =>
      this.#createGroup(
        () => [
          ...topology.listGatewayUrls(),
          ...namePrefixes.flatMap((prefix) => topology.listNodeUrls(prefix)),
        ],
        undefined,
        this.#hedging,
      );
    this.ledger = createPublicGroup('ledger');
    this.watchtowers = createPublicGroup('watchtower-');
    this.#headSources = createPublicGroup('ledger', 'watchtower-');
    const fetchHead: FetchLedgerHead = (consistency) =>
      consistency ? this.#fetchCurrentHead() : this.fetchHead();
    this.verifier = new Verifier(genesis, fetchHead);
    this.answerVerifier = new Verifier(genesis, fetchHead, { refreshesInBackground: true });
  }

  get streamIdleMillis(): number {
    return STREAM_IDLE_MILLIS[this.topology.gateways.length > 0 ? 'gateway' : 'replica'];
  }

  /** The first request to a zone that the topology lacks asks for a newer one. */
  getZone(zone: number): ZoneNodes {
    if (!Number.isInteger(zone) || zone < 0 || zone >= MAX_ZONE_COUNT)
      throw new InputError(`expected 0 to ${this.topology.zoneCount - 1}, got ${zone}`, 'zone');
    return (this.#zones[zone] ??= this.#createZoneNodes(zone));
  }

  runCall<T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>): Promise<T> {
    return runWithDeadline(options, this.timeoutMillis, run);
  }

  /** Reads and verifies a ledger head, and adopts its keys and seals. */
  async fetchHead(
    options: CallOptions = { timeoutMillis: HEAD_TIMEOUT_MILLIS },
    nodes = this.#headSources,
    query = '',
  ): Promise<LedgerHead> {
    const head = await this.runCall(options, (signal) =>
      nodes.fetchJson(AuditedHead, { path: `/v1/ledger/head${query}`, signal }),
    );
    await Promise.all([
      this.verifier.verifyLedgerHead(head),
      this.answerVerifier.verifyLedgerHead(head),
      verifyDisputes(head, this.genesis.ledgerKey),
    ]);
    if (head.signedHeader.header.height > (this.#head?.signedHeader.header.height ?? -1n)) this.#head = head;
    return head;
  }

  /** Returns the newest verified head so far, with no request. */
  getKnownHead(): LedgerHead | undefined {
    return this.#head;
  }

  /** Asks the ledger unless the seal is known, since a seal is permanent. */
  async isSealed(zone: number, options?: CallOptions): Promise<boolean> {
    if (!this.isKnownSealed(zone)) await this.fetchHead(options);
    return this.isKnownSealed(zone);
  }

  /** A watchtower's head may predate a registration, so only the ledger's own head gives false. */
  async isRegistered(zone: number, options: CallOptions): Promise<boolean> {
    if (zone < (this.#head?.summary ?? this.genesis).zones.length) return true;
    return zone < (await this.#fetchCurrentHead(options)).summary.zones.length;
  }

  /** Unlike `isSealed`, it takes no watchtower's head, which may predate the seal. */
  async isCurrentlySealed(zone: number, options: CallOptions): Promise<boolean> {
    if (!this.isKnownSealed(zone)) await this.#fetchCurrentHead(options);
    return this.isKnownSealed(zone);
  }

  #fetchCurrentHead(options?: CallOptions): Promise<LedgerHead> {
    return this.fetchHead(options, this.ledger, '?consistency=current');
  }

  #createGroup(listUrls: () => readonly string[], zone?: number, options: GroupOptions = {}): NodeGroup {
    const idleTimeout = this.topology.gateways.length > 0 ? { idleTimeoutMillis: GATEWAY_IDLE_MILLIS } : {};
    return new NodeGroup(this.topology.bindUrls(listUrls, zone), this.#fetch, { ...idleTimeout, ...options });
  }

  #createZoneNodes(zone: number): ZoneNodes {
    const { topology } = this;
    const hasGateways = topology.gateways.length > 0;
    const createZoneGroup = (field: 'url' | 'streamUrl') =>
      this.#createGroup(
        () =>
          topology.gateways.length > 0
            ? topology.gateways.map((gateway) => gateway[field])
            : topology.listReplicaUrls(zone),
        zone,
        // All of a lost gateway's streams come back at once, and hedges would double their handshakes.
        { onOutage: (signal) => this.#checkSeal(zone, signal), ...(field === 'url' && this.#hedging) },
      );
    const replicas = createZoneGroup('url');
    return {
      replicas,
      streams: hasGateways ? createZoneGroup('streamUrl') : replicas,
      watchtowers: this.#createGroup(
        () => [...topology.listGatewayUrls(), ...topology.listWatchtowerUrls(zone)],
        zone,
        this.#hedging,
      ),
      feed: this.#createGroup(() => topology.listWatchtowerUrls(zone), zone),
      singleWatchtowers: WATCHTOWER_INDICES.flatMap((index) =>
        [() => topology.listWatchtowerUrls(zone).slice(index, index + 1), () => topology.listGatewayUrls()]
          .slice(0, hasGateways ? 2 : 1)
          .map((listUrls) => ({ nodes: this.#createGroup(listUrls, zone), index })),
      ),
    };
  }

  isKnownSealed(zone: number): boolean {
    return (this.#head?.summary.zones[zone]?.sealedAt ?? 0n) > 0n;
  }

  /** Whether the sealed zone's books are frozen, which decides where its chains end. */
  isKnownFrozen(zone: number): boolean {
    return (this.#head?.disputes?.summary.zones[zone]?.frozenAt ?? 0n) > 0n;
  }

  /** Whether the sealed zone is in the fallback, or all its watchtowers are declared lost. Silence is no loss. */
  isKnownLost(zone: number): boolean {
    const disputes = this.#head?.disputes?.summary.zones[zone];
    if (!disputes || !this.isKnownSealed(zone)) return false;
    return disputes.fallbackAt > 0n || disputes.slots.every(({ lost }) => lost);
  }

  /** Ends the retries of a silent zone if it is sealed. A silent ledger delays them only briefly. */
  async #checkSeal(zone: number, signal: AbortSignal | undefined): Promise<void> {
    if (!this.isKnownSealed(zone) && performance.now() >= this.#nextSealCheckAt) {
      await this.runCall({ signal }, (waitSignal) =>
        Promise.race([
          this.#refreshSeals(signal),
          ignoreTimeout(sleep(MAX_SEAL_CHECK_WAIT_MILLIS, waitSignal, 'the ledger is silent')),
        ]),
      );
    }
    if (this.isKnownSealed(zone)) throw new ZoneSealedError(zone);
  }

  async #refreshSeals(signal: AbortSignal | undefined): Promise<void> {
    this.#nextSealCheckAt = Infinity;
    await this.fetchHead({ signal, timeoutMillis: HEAD_TIMEOUT_MILLIS }).catch(() => undefined);
    const intervalMillis = SEAL_CHECK_INTERVAL_BLOCKS * this.genesis.blockIntervalMillis;
    this.#nextSealCheckAt = performance.now() + (signal?.aborted ? 0 : intervalMillis);
  }
}
