import { list, optional, struct, type ValueOf } from '../encoding/codec.js';
import { text } from '../encoding/primitives.js';
import { InputError, ZoneSealedError } from '../errors.js';
import { Genesis, LedgerHead } from '../protocol/ledger-types.js';
import { Verifier } from '../protocol/verifier.js';
import { type CallOptions, ignoreTimeout, runWithDeadline, sleep } from './deadline.js';
import type { Fetch } from './http.js';
import { NetworkClock } from './network-clock.js';
import { NodeGroup } from './node-group.js';

/** The content of `client.json`, which `nereid init` and `nereid dev` write. */
export const ClientConfig = struct({
  genesis: Genesis,
  topology: struct({
    nodes: list(struct({ name: text, url: text })),
    zoneWatchtowers: list(list(text)),
    gateways: optional(list(struct({ url: text, streamUrl: text }))),
  }),
  caCertificate: optional(text),
});
export type ClientConfig = ValueOf<typeof ClientConfig>;

export interface ClientOptions {
  /** The default limit of a call, retries included: 30 s. */
  readonly timeoutMillis?: number;
  /** Replaces the global `fetch`, for example to use a proxy. */
  readonly fetch?: Fetch;
  /** False calls the nodes directly, although `client.json` lists gateways. */
  readonly useGateways?: boolean;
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
  /** Each watchtower by itself, directly and through the gateways, for reads that need no quorum. */
  readonly singleWatchtowers: readonly SingleWatchtower[];
}

/** Allows for one silent node, and then a slow link. */
const HEAD_TIMEOUT_MILLIS = 15_000;
/** Two missed keep-alives of a gateway, which are 20 s apart, or three of a replica's 5 s. */
const STREAM_IDLE_MILLIS = { gateway: 45_000, replica: 15_000 };
/** A gateway holds a request for up to 4 s during an election. */
const GATEWAY_IDLE_MILLIS = 5000;
const MAX_SEAL_CHECK_WAIT_MILLIS = 1000;
const SEAL_CHECK_INTERVAL_BLOCKS = 5;

/** The nodes of one network and its verifiers, shared by a client's channels and wallets. */
export class Network {
  readonly genesis: Genesis;
  /** For evidence from anywhere. It learns of retired keys before it accepts anything. */
  readonly verifier: Verifier;
  /** For the answers of the network's own nodes. It waits for the ledger only to learn a new key. */
  readonly answerVerifier: Verifier;
  readonly clock = new NetworkClock(() => this.#headSources);
  readonly timeoutMillis: number;
  readonly streamIdleMillis: number;
  readonly ledger: NodeGroup;
  readonly watchtowers: NodeGroup;
  readonly #headSources: NodeGroup;
  readonly #zones: readonly ZoneNodes[];
  #head: LedgerHead | undefined;
  #nextSealCheckAt = -Infinity;

  constructor({ genesis, topology }: ClientConfig, options: ClientOptions) {
    const fetchResponse: Fetch = options.fetch ?? ((url, init) => fetch(url, init));
    const listUrls = (description: string, isMember: (name: string) => boolean): string[] => {
      const urls = topology.nodes.filter(({ name }) => isMember(name)).map(({ url }) => url);
      if (urls.length === 0) throw new InputError(`no node is ${description}`, 'topology.nodes');
      return urls;
    };
    const ledgerUrls = listUrls('the ledger', (name) => name === 'ledger');
    const watchtowerUrls = listUrls('a watchtower', (name) => name.startsWith('watchtower-'));
    // Each client starts at a random gateway. An exit must not depend on one, so the nodes follow them.
    const gateways = shuffle(options.useGateways === false ? [] : (topology.gateways ?? []));
    const gatewayUrls = gateways.map(({ url }) => url);
    const groupOptions = gateways.length > 0 ? { idleTimeoutMillis: GATEWAY_IDLE_MILLIS } : {};
    const createPublicGroup = (urls: readonly string[]) =>
      new NodeGroup([...gatewayUrls, ...urls], fetchResponse, groupOptions);
    this.genesis = genesis;
    this.timeoutMillis = options.timeoutMillis ?? 30_000;
    this.streamIdleMillis = STREAM_IDLE_MILLIS[gateways.length > 0 ? 'gateway' : 'replica'];
    this.ledger = createPublicGroup(ledgerUrls);
    this.watchtowers = createPublicGroup(watchtowerUrls);
    this.#headSources = createPublicGroup([...ledgerUrls, ...watchtowerUrls]);
    this.#zones = genesis.zones.map((_, zone) => {
      const createZoneGroup = (urls: readonly string[]) =>
        new NodeGroup(urls, fetchResponse, {
          ...groupOptions,
          onOutage: (signal) => this.#checkSeal(zone, signal),
        });
      const replicas = createZoneGroup(
        gateways.length > 0
          ? gatewayUrls
          : listUrls(`a replica of zone ${zone}`, (name) => name.startsWith(`zone-${zone}-`)),
      );
      const urls = listUrls(
        `a watchtower of zone ${zone}`,
        (name) => topology.zoneWatchtowers[zone]?.includes(name) ?? false,
      );
      return {
        replicas,
        streams: gateways.length > 0 ? createZoneGroup(gateways.map(({ streamUrl }) => streamUrl)) : replicas,
        watchtowers: createPublicGroup(urls),
        singleWatchtowers: urls.flatMap((url, index) =>
          [[url], gatewayUrls]
            .filter(({ length }) => length > 0)
            .map((route) => ({ nodes: new NodeGroup(route, fetchResponse, groupOptions), index })),
        ),
      };
    });
    this.verifier = new Verifier(genesis, () => this.fetchHead());
    this.answerVerifier = new Verifier(genesis, () => this.fetchHead(), { refreshesInBackground: true });
  }

  getZone(zone: number): ZoneNodes {
    const nodes = this.#zones[zone];
    if (!nodes) throw new InputError(`expected 0 to ${this.#zones.length - 1}, got ${zone}`, 'zone');
    return nodes;
  }

  runCall<T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>): Promise<T> {
    return runWithDeadline(options, this.timeoutMillis, run);
  }

  /** Reads and verifies a ledger head, and adopts its keys and seals. */
  async fetchHead(
    options: CallOptions = { timeoutMillis: HEAD_TIMEOUT_MILLIS },
    nodes = this.#headSources,
  ): Promise<LedgerHead> {
    const head = await this.runCall(options, (signal) =>
      nodes.fetchJson(LedgerHead, { path: '/v1/ledger/head', signal }),
    );
    await Promise.all([this.verifier.verifyLedgerHead(head), this.answerVerifier.verifyLedgerHead(head)]);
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

  isKnownSealed(zone: number): boolean {
    return (this.#head?.summary.zones[zone]?.sealedAt ?? 0n) > 0n;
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

function shuffle<T>(values: readonly T[]): T[] {
  return values
    .map((value) => ({ value, rank: Math.random() }))
    .sort((first, second) => first.rank - second.rank)
    .map(({ value }) => value);
}
