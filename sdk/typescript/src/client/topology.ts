import { list, optional, parseJson, struct, type ValueOf } from '../encoding/codec.js';
import { hash, signature, text, u32, u64 } from '../encoding/primitives.js';
import { InputError, requireEvidence } from '../errors.js';
import { verifySignature } from '../protocol/ed25519.js';
import { computeNetworkId } from '../protocol/hashes.js';
import { Genesis } from '../protocol/ledger-types.js';
import { encodeMessage, Tag } from '../protocol/messages.js';
import { runWithDeadline } from './deadline.js';
import { shuffleGateways } from './gateway-order.js';
import { type Fetch, hasErrorCode } from './http.js';
import { NodeGroup, type UrlSource } from './node-group.js';

const Node = struct({ name: text, url: text, host: optional(text), site: optional(text) });
const Topology = struct({
  nodes: list(Node),
  ledgerCopies: optional(list(Node)),
  zoneWatchtowers: list(list(text)),
  gateways: optional(list(struct({ url: text, streamUrl: text }))),
  move: optional(struct({ zone: u32, sourceGroup: u32 })),
});
type Topology = ValueOf<typeof Topology>;

const TopologyTerms = struct({ networkId: hash, revision: u64, json: text });
const SignedTopology = struct({ terms: TopologyTerms, signature });

/** The content of `client.json`, which `nereid init` and `nereid dev` write. */
export const ClientConfig = struct({
  genesis: Genesis,
  topology: Topology,
  caCertificate: optional(text),
  signedTopology: optional(SignedTopology),
});
export type ClientConfig = ValueOf<typeof ClientConfig>;

export interface TopologyOptions {
  /** False calls the nodes directly, although `client.json` lists gateways. */
  readonly useGateways?: boolean;
  /** Receives a newer `client.json`, which the operator has signed. Store it for the next start. */
  readonly onTopologyChange?: (clientJson: unknown) => void;
}

export const MAX_ZONE_COUNT = 256;
const REFRESH_TIMEOUT_MILLIS = 10_000;
/** Bounds the requests that an outage, or a list of wrong addresses, can cause. */
const MIN_REFRESH_INTERVAL_MILLIS = 5000;
/** Until the refresh, a zone that has moved answers nothing. */
const MIN_MOVE_REFRESH_INTERVAL_MILLIS = 200;

/** The newest topology that the operator has signed, or else the configured one. */
export class TopologyFollower {
  /** In a random order. An exit must not depend on one, so the nodes follow them in a group. */
  gateways: NonNullable<Topology['gateways']> = [];
  #config: ClientConfig;
  #refreshedAt = -Infinity;
  #discovery: Promise<void> | undefined;
  readonly #sources: NodeGroup;

  constructor(
    config: ClientConfig,
    fetch: Fetch,
    private readonly options: TopologyOptions,
  ) {
    this.#config = config;
    this.#shuffleGateways();
    if (this.listNodeUrls('ledger').length === 0)
      throw new InputError('no node is the ledger', 'topology.nodes');
    for (let zone = 0; zone < Math.max(this.zoneCount, config.genesis.zones.length); zone++) {
      if (this.listWatchtowerUrls(zone).length === 0)
        throw new InputError(`no node is a watchtower of zone ${zone}`, 'topology.nodes');
      if (this.gateways.length === 0 && this.listNodeUrls(`zone-${zone}-`).length === 0)
        throw new InputError(`no node is a replica of zone ${zone}`, 'topology.nodes');
    }
    // Every node has the same answer, so the ledger is last, and a payment does not wait for it.
    const listUrls = () => [
      ...this.listGatewayUrls(),
      ...this.listNodeUrls('watchtower-'),
      ...this.listNodeUrls('ledger'),
    ];
    this.#sources = new NodeGroup({ listUrls }, fetch, { countGateways: () => this.gateways.length });
  }

  /** Includes a zone that is being added, which the ledger has not registered yet. */
  get zoneCount(): number {
    return this.#config.topology.zoneWatchtowers.length;
  }

  listGatewayUrls(): string[] {
    return this.gateways.map(({ url }) => url);
  }

  listNodeUrls(namePrefix: string): string[] {
    const { nodes, ledgerCopies = [] } = this.#config.topology;
    return [...nodes, ...ledgerCopies]
      .filter(({ name }) => name.startsWith(namePrefix))
      .map(({ url }) => url);
  }

  /** While `zone` moves, the group that it leaves may still serve it. */
  listReplicaUrls(zone: number): string[] {
    const { move } = this.#config.topology;
    const sourceUrls = move?.zone === zone ? this.listNodeUrls(`zone-${move.sourceGroup}-`) : [];
    return [...sourceUrls.map((url) => `${url}/zones/${zone}`), ...this.listNodeUrls(`zone-${zone}-`)];
  }

  listWatchtowerUrls(zone: number): string[] {
    const { nodes, zoneWatchtowers } = this.#config.topology;
    return nodes.filter(({ name }) => zoneWatchtowers[zone]?.includes(name)).map(({ url }) => url);
  }

  /** Returns a source that calls `listUrls` once for each topology that has `zone`. */
  bindUrls(listUrls: () => readonly string[], zone = 0): UrlSource {
    let cached: { config: ClientConfig; urls: readonly string[] } | undefined;
    return {
      listUrls: () => {
        if (cached?.config !== this.#config)
          cached = { config: this.#config, urls: zone < this.zoneCount ? listUrls() : [] };
        return cached.urls;
      },
      discover: (signal) => this.requireZone(zone, 'zone', signal),
      refresh: (signal) => {
        if (this.#isRefreshDue()) this.#refresh(signal).catch(() => undefined);
      },
      reportMoved: () => {
        if (this.#isRefreshDue(MIN_MOVE_REFRESH_INTERVAL_MILLIS))
          this.#refresh(undefined).catch(() => undefined);
      },
    };
  }

  /** Asks for a newer topology if `zone` is unknown, and rejects if the network does not have it. */
  async requireZone(zone: number, field: string, signal: AbortSignal | undefined): Promise<void> {
    if (zone >= this.zoneCount && zone < MAX_ZONE_COUNT) {
      // Concurrent callers share a request, and repeat it if its own caller's deadline ended it.
      await this.#discovery?.catch(() => undefined);
      if (zone >= this.zoneCount)
        await (this.#discovery ??= this.#refresh(signal).finally(() => (this.#discovery = undefined)));
    }
    if (zone >= this.zoneCount) throw new InputError(`zone ${zone} does not exist`, field);
  }

  /**
   * Returns the zones in the network's topology, retrying until `signal` aborts. That covers every registered
   * zone, since all nodes restart with a zone before its registration. The last ones may be unregistered.
   */
  async fetchZones(signal: AbortSignal): Promise<number[]> {
    await this.#fetchTopology(signal);
    return this.listKnownZones();
  }

  listKnownZones(): number[] {
    return [...Array(this.zoneCount).keys()];
  }

  #isRefreshDue(intervalMillis = MIN_REFRESH_INTERVAL_MILLIS): boolean {
    return performance.now() - this.#refreshedAt >= intervalMillis;
  }

  #getRevision(): bigint {
    return this.#config.signedTopology?.terms.revision ?? 0n;
  }

  #refresh(callerSignal: AbortSignal | undefined): Promise<void> {
    return runWithDeadline({ signal: callerSignal }, REFRESH_TIMEOUT_MILLIS, (signal) =>
      this.#fetchTopology(signal),
    );
  }

  async #fetchTopology(signal: AbortSignal): Promise<void> {
    this.#refreshedAt = performance.now();
    const path = `/v1/topology?after=${this.#getRevision()}`;
    const signed = await this.#sources.fetchJson(SignedTopology, { path, signal }).catch((error: unknown) => {
      if (hasErrorCode(error, 'not_found')) return undefined;
      throw error;
    });
    if (!signed) return;
    const { genesis } = this.#config;
    const { terms } = signed;
    requireEvidence(
      terms.networkId === computeNetworkId(genesis) &&
        (await verifySignature(
          genesis.operatorKey,
          encodeMessage(Tag.TOPOLOGY, TopologyTerms, terms),
          signed.signature,
        )),
      `revision ${terms.revision} of the topology is not signed by this network's operator`,
    );
    if (terms.revision <= this.#getRevision()) return;
    this.#config = { ...this.#config, topology: parseJson(Topology, terms.json), signedTopology: signed };
    this.#shuffleGateways();
    // The operator signs the permissions with the topology, but `client.json` has them beside it.
    const { permissions, ...topology } = JSON.parse(terms.json) as { permissions?: object };
    this.options.onTopologyChange?.({
      ...(ClientConfig.toJson(this.#config) as object),
      topology,
      ...(permissions && { permissions }),
    });
  }

  #shuffleGateways(): void {
    const { gateways = [], nodes } = this.#config.topology;
    this.gateways = this.options.useGateways === false ? [] : shuffleGateways(gateways, nodes);
  }
}
