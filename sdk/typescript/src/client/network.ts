import { list, optional, struct, type ValueOf } from '../encoding/codec.js';
import { text } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { Genesis, LedgerHead } from '../protocol/ledger-types.js';
import { Verifier } from '../protocol/verifier.js';
import { type CallOptions, runWithDeadline } from './deadline.js';
import { type Fetch, NodeGroup } from './node-group.js';

/** The content of `client.json`, which `nereid init` and `nereid dev` write. */
export const ClientConfig = struct({
  genesis: Genesis,
  topology: struct({ nodes: list(struct({ name: text, url: text })), zoneWatchtowers: list(list(text)) }),
  caCertificate: optional(text),
});
export type ClientConfig = ValueOf<typeof ClientConfig>;

export interface ClientOptions {
  /** The default limit of a call, retries included: 30 s. */
  readonly timeoutMillis?: number;
  /** Replaces the global `fetch`, for example to use a proxy. */
  readonly fetch?: Fetch;
}

const KEY_REFRESH_TIMEOUT_MILLIS = 2000;

/** The nodes of one network and its verifier, shared by a client's channels and wallets. */
export class Network {
  readonly genesis: Genesis;
  readonly verifier: Verifier;
  readonly timeoutMillis: number;
  readonly ledger: NodeGroup;
  readonly watchtowers: NodeGroup;
  readonly #zones: readonly { replicas: NodeGroup; watchtowers: NodeGroup }[];

  constructor({ genesis, topology }: ClientConfig, options: ClientOptions) {
    const fetchResponse: Fetch = options.fetch ?? ((url, init) => fetch(url, init));
    const createGroup = (description: string, isMember: (name: string) => boolean): NodeGroup => {
      const urls = topology.nodes.filter(({ name }) => isMember(name)).map(({ url }) => url);
      if (urls.length === 0) throw new InputError(`no node is ${description}`, 'topology.nodes');
      return new NodeGroup(urls, fetchResponse);
    };
    this.genesis = genesis;
    this.timeoutMillis = options.timeoutMillis ?? 30_000;
    this.ledger = createGroup('the ledger', (name) => name === 'ledger');
    this.watchtowers = createGroup('a watchtower', (name) => name.startsWith('watchtower-'));
    this.#zones = genesis.zones.map((_, zone) => ({
      replicas: createGroup(`a replica of zone ${zone}`, (name) => name.startsWith(`zone-${zone}-`)),
      watchtowers: createGroup(
        `a watchtower of zone ${zone}`,
        (name) => topology.zoneWatchtowers[zone]?.includes(name) ?? false,
      ),
    }));
    const allNodes = createGroup('listed', () => true);
    this.verifier = new Verifier(genesis, () =>
      this.runCall({ timeoutMillis: KEY_REFRESH_TIMEOUT_MILLIS }, (signal) =>
        allNodes.fetchJson(LedgerHead, { path: '/v1/ledger/head', signal }),
      ),
    );
  }

  getZone(zone: number): { replicas: NodeGroup; watchtowers: NodeGroup } {
    const groups = this.#zones[zone];
    if (!groups) throw new InputError(`expected 0 to ${this.#zones.length - 1}, got ${zone}`, 'zone');
    return groups;
  }

  runCall<T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>): Promise<T> {
    return runWithDeadline(options, this.timeoutMillis, run);
  }
}
