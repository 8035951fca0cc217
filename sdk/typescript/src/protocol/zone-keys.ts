import type { Hex } from '../encoding/primitives.js';
import { requireEqual, requireEvidence, TimeoutError, UnconfirmedEvidenceError } from '../errors.js';
import type { BlockHeader } from './channel-types.js';
import { verifySignature } from './ed25519.js';
import { computeNetworkId } from './hashes.js';
import {
  type Genesis,
  type LedgerHead,
  LedgerHeader,
  LedgerSummary,
  type ZoneAccount,
} from './ledger-types.js';
import { encodeMessage, hashMessage, Tag } from './messages.js';

const REFRESH_INTERVAL_MILLIS = 60_000;

/** A head may be a watchtower's old one, unless `consistency` is `current`. */
export type FetchLedgerHead = (consistency?: 'current') => Promise<LedgerHead>;

export interface RefreshOptions {
  /** Never waits for a head while the key is known, and fetches none in the first minute. */
  readonly refreshesInBackground?: boolean;
}

/** Each zone's keys by generation, from the genesis and the newest ledger head seen so far. */
export class ZoneKeys {
  readonly networkId: Hex;
  #keysByZone: readonly (readonly { key: Hex; cutHeight: bigint }[])[];
  #accounts: readonly ZoneAccount[] = [];
  #ledgerHeight = -1n;
  #refreshedAt: number;
  readonly #refreshes = new Map<'current' | undefined, Promise<void> | undefined>();

  constructor(
    private readonly genesis: Genesis,
    private readonly fetchLedgerHead?: FetchLedgerHead,
    private readonly options: RefreshOptions = {},
  ) {
    this.#refreshedAt = options.refreshesInBackground ? Date.now() : -Infinity;
    this.networkId = computeNetworkId(genesis);
    this.#keysByZone = genesis.zones.map(({ key }) => [{ key, cutHeight: 0n }]);
  }

  async verifyLedgerHead({ signedHeader: { header, signature }, summary }: LedgerHead): Promise<void> {
    requireEqual("the ledger header's network_id", header.networkId, this.networkId);
    requireEqual('summary_hash', header.summaryHash, hashMessage(Tag.LEDGER_SUMMARY, LedgerSummary, summary));
    requireEvidence(
      summary.zones.length >= this.genesis.zones.length,
      `the ledger summary has ${summary.zones.length} zones, expected at least ${this.genesis.zones.length}`,
    );
    requireEvidence(
      await verifySignature(
        this.genesis.ledgerKey,
        encodeMessage(Tag.LEDGER_HEADER, LedgerHeader, header),
        signature,
      ),
      `the signature of ledger block ${header.height} is invalid`,
    );
    if (header.height > this.#ledgerHeight) {
      this.#ledgerHeight = header.height;
      this.#accounts = summary.zones;
      this.#keysByZone = summary.zones.map((zone) => zone.keys);
    }
  }

  /** The height of the newest verified head, or -1. */
  get ledgerHeight(): bigint {
    return this.#ledgerHeight;
  }

  /** Requires that the ledger would act on an entry of the validly signed block `header`. */
  async requireUsable(header: BlockHeader): Promise<void> {
    const { zone, generation, height } = header;
    await this.requireConfirmed((accounts) => {
      const account = accounts[zone];
      const isStopped = account?.keys.at(-1)?.retired === true && account.sealedAt === 0n;
      return !isStopped || generation < account.keys.length - 1 || height <= account.booksHeight;
    }, `block ${height} of zone ${zone} is signed by the retired key of generation ${generation}; it counts only if a rebuild includes it or the zone is sealed`);
    // The head that ended the retirement may hold a rebuild that omits the block.
    this.#getKnownKey(header);
  }

  /** Requires `isConfirmed` of the ledger's zone accounts, in the known head or else in a new one. */
  async requireConfirmed(
    isConfirmed: (accounts: readonly ZoneAccount[]) => boolean,
    problem: string,
  ): Promise<void> {
    await this.#refreshUntil(() => isConfirmed(this.#accounts));
    if (!isConfirmed(this.#accounts)) throw new UnconfirmedEvidenceError(problem);
  }

  /** Returns the key that must have signed `header`, or throws if no key is valid at its height. */
  async findKey(header: BlockHeader): Promise<Hex> {
    const isKnown = () => this.#keysByZone[header.zone]?.[header.generation] !== undefined;
    if (!isKnown()) {
      await this.#refreshUntil(isKnown);
    } else if (Date.now() - this.#refreshedAt > REFRESH_INTERVAL_MILLIS) {
      // Known keys stay usable while no node serves a ledger head.
      const refresh = this.#refreshHead().catch(() => undefined);
      if (!this.options.refreshesInBackground) await refresh;
    }
    return this.#getKnownKey(header);
  }

  /** Returns the key of `generation`, or throws unless that is the zone's newest. */
  async findCurrentKey(zone: number, generation: number): Promise<Hex> {
    await this.#refreshUntil(() => this.#keysByZone[zone]?.[generation] !== undefined);
    const [current, successor] = this.#keysByZone[zone]?.slice(generation) ?? [];
    requireEvidence(current !== undefined, `zone ${zone} has no known key of generation ${generation}`);
    // A leader that has not heard of its successor yet is no forger, so the caller asks again.
    if (successor)
      throw new TimeoutError(`zone ${zone} has answered with its replaced key of generation ${generation}`);
    return current.key;
  }

  #getKnownKey({ zone, generation, height }: BlockHeader): Hex {
    const [current, ...successors] = this.#keysByZone[zone]?.slice(generation) ?? [];
    requireEvidence(current !== undefined, `zone ${zone} has no known key of generation ${generation}`);
    requireEvidence(
      height > current.cutHeight && successors.every(({ cutHeight }) => height <= cutHeight),
      `generation ${generation} of zone ${zone} is not valid at height ${height}`,
    );
    return current.key;
  }

  /** Any node's head can confirm evidence, but only the ledger's own head can reject it. */
  async #refreshUntil(isConfirmed: () => boolean): Promise<void> {
    if (!isConfirmed()) await this.#refreshHead();
    if (!isConfirmed()) await this.#refreshHead('current');
  }

  /** Concurrent callers share one request. */
  async #refreshHead(consistency?: 'current'): Promise<void> {
    const refresh =
      this.#refreshes.get(consistency) ??
      this.fetchLedgerHead?.(consistency)
        .then((head) => this.verifyLedgerHead(head))
        .finally(() => {
          this.#refreshedAt = Date.now();
          this.#refreshes.delete(consistency);
        });
    this.#refreshes.set(consistency, refresh);
    await refresh;
  }
}
