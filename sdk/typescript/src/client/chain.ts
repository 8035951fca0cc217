import { type Address, address, parseAddress } from '../encoding/address.js';
import { checkField, optional, parseJson, struct } from '../encoding/codec.js';
import { bool, hash, type Hex, positiveU64 } from '../encoding/primitives.js';
import {
  InputError,
  requireEqual,
  requireEvidence,
  TimeoutError,
  UnconfirmedEvidenceError,
} from '../errors.js';
import { ChannelView } from '../protocol/api-types.js';
import { referenceText } from '../protocol/channel-types.js';
import { type SearchQuery, SignedSearch } from '../protocol/signed-search.js';
import { generateRandomHex } from '../protocol/signing.js';
import { canonicalizeReference } from '../wallet/references.js';
import type { ChannelEndpoint } from './channel-endpoint.js';
import { verifyWhenConfirmed } from './confirmation.js';
import { ConnectionMonitor, type ConnectionState } from './connection-monitor.js';
import { type CallOptions, ignoreTimeout, linkSignals, sleep, waitUnlessAborted } from './deadline.js';
import { type ChainEntry, type ChainFormat, DEBIT_CHAIN } from './entries.js';
import { ConnectionError, decodeAnswer, isTransient, SilenceError } from './http.js';
import type { NodeRequest } from './node-group.js';
import { readStreamBatches } from './stream-batches.js';
import { StreamLag } from './stream-lag.js';
import { StreamResumption } from './stream-resumption.js';
import { StreamSplitter } from './stream-splitter.js';

export const MAX_PAGE_SIZE = 1000;
/** About 40 KB, which takes under 3 s at 128 kbit/s. */
const FIRST_PAGE_SIZE = 32;
const TARGET_PAGE_MILLIS = 2000;
/** A search's page with fewer entries than this, or than its limit, holds every match. */
const MIN_FULL_SEARCH_PAGE = 16;
const POLL_INTERVAL_MILLIS = 1000;
/** How long a silent ledger delays a page. */
const PAGE_LOOKUP_TIMEOUT_MILLIS = 5000;

/** The zone signs the answer to `refundsOf` and to a canonical match. For another filter, a node is trusted to omit no entry. */
export interface ListOptions extends CallOptions {
  /** The first sequence. Default: 1. */
  readonly from?: bigint;
  /** Only the entries with exactly this reference. */
  readonly reference?: string;
  /** With `reference`, only the debits to this recipient. */
  readonly recipient?: Address;
  /** With `recipient`, `canonical` also matches each reference whose canonical form is `reference`. */
  readonly match?: 'exact' | 'canonical';
  /** Only the credit of the deposit with this id. */
  readonly depositId?: Hex;
  /** Only the debits that refund the payment with this id. */
  readonly refundsOf?: Hex;
  /** With false, a deposit that is a delivered payment lacks its sender and reference. Default: true. */
  readonly resolveDeliveries?: boolean;
}

export interface PageOptions extends ListOptions {
  /** 1 to 1,000. Default: 100. A page may be shorter. */
  readonly limit?: number;
}

export interface StreamOptions {
  /** The first sequence: the last one processed, plus 1. Default: 1. */
  readonly from?: bigint;
  /** Ends the stream, without an error, as closing its wallet does. */
  readonly signal?: AbortSignal;
  /** Called at the first connection, and whenever it is lost or restored. */
  readonly onConnectionChange?: (state: ConnectionState) => void;
}

export interface Page<E> {
  readonly entries: readonly E[];
  readonly headSequence: bigint;
  /** The `from` of the next page, or undefined after the last one. */
  readonly next: bigint | undefined;
}

/** Adds to an entry what only the ledger knows about it. */
export interface DeliveryResolver<E> {
  needsLookup(entry: E): boolean;
  resolveEntry(entry: E, options: CallOptions): Promise<E>;
}

const isSearch = ({ reference, depositId, refundsOf }: ListOptions): boolean =>
  (reference ?? depositId ?? refundsOf) !== undefined;

const StreamMark = struct({ finalityUnknown: optional(bool) });

/** A pending debit that its node has not marked was not final when the request was sent. */
const applyFinalityMark = <E extends ChainEntry>(entry: E, isMarked: () => boolean): E =>
  entry.isFinalityUnknown ? { ...entry, isFinalityUnknown: isMarked() } : entry;

/** Checks that entries follow each other by sequence and hash. A search's entries only ascend. */
class Cursor {
  #stateHash: string | undefined;

  constructor(
    public sequence: bigint,
    private readonly allowsGaps = false,
  ) {}

  advance(entry: ChainEntry): void {
    if (this.allowsGaps) {
      requireEvidence(
        entry.sequence >= this.sequence,
        `sequence ${entry.sequence} is below ${this.sequence}`,
      );
    } else {
      requireEqual('the next sequence', entry.sequence, this.sequence);
      requireEqual('the prior hash', entry.priorStateHash, this.#stateHash ?? entry.priorStateHash);
    }
    this.sequence = entry.sequence + 1n;
    this.#stateHash = entry.stateHash;
  }
}

/** Reads one of a channel's two chains. Every entry is verified before it is returned. */
export class Chain<E extends ChainEntry> {
  /** Verified entries pass through `acceptEntries`, with which a wallet stores them first. */
  constructor(
    private readonly endpoint: ChannelEndpoint,
    private readonly format: ChainFormat<unknown, E>,
    private readonly acceptEntries?: (entries: readonly E[]) => Promise<readonly E[]>,
    private readonly resolver?: DeliveryResolver<E>,
  ) {}

  async getPage(options: PageOptions = {}): Promise<Page<E>> {
    const { from = 1n, limit = 100 } = options;
    const parameters = formatQuery(from, limit, options);
    const searchQuery = this.#createSearchQuery(from, limit, options);
    const { verified, headSequence } = await this.endpoint.runCall(options, async (signal) => {
      let isMarked = true;
      const onHeaders: NodeRequest['onHeaders'] = (headers) => {
        isMarked = !headers || headers.get('nereid-finality') === 'unknown';
      };
      const search =
        searchQuery &&
        (await this.endpoint.read(
          SignedSearch,
          `/search?${parameters}&nonce=${searchQuery.nonce}`,
          signal,
          onHeaders,
        ));
      const { records, headSequence } =
        search ??
        (await this.endpoint.readPage(
          this.format.decodePage,
          `${this.format.path}?${parameters}`,
          signal,
          onHeaders,
        ));
      const unmarked = await verifyWhenConfirmed(() => this.#verifyRecords(records), signal);
      // A payment proves itself, but its absence and a list of refunds need the zone's signature.
      if (search && !(searchQuery.recipient && unmarked.some((entry) => matchesFilters(entry, options))))
        await this.endpoint.network.answerVerifier.verifySearch(searchQuery, search);
      return { verified: unmarked.map((entry) => applyFinalityMark(entry, () => isMarked)), headSequence };
    });
    const entries = await this.#storeEntries(verified);
    const cursor = new Cursor(from, isSearch(options));
    for (const entry of entries) cursor.advance(entry);
    const isLastSearchPage = isSearch(options) && entries.length < Math.min(limit, MIN_FULL_SEARCH_PAGE);
    const hasMore = cursor.sequence <= headSequence && !isLastSearchPage;
    requireEvidence(
      entries.length > 0 || !hasMore,
      `the page from ${from} is empty, but head_sequence is ${headSequence}`,
    );
    const matches = entries.filter((entry) => matchesFilters(entry, options));
    return {
      entries: options.resolveDeliveries === false ? matches : await this.#resolvePage(matches, options),
      headSequence,
      next: hasMore ? cursor.sequence : undefined,
    };
  }

  /** Returns the query if the zone signs its answer, which no watchtower does. */
  #createSearchQuery(
    from: bigint,
    limit: number,
    { reference, recipient, match, refundsOf }: ListOptions,
  ): SearchQuery | undefined {
    const { address: channel, access } = this.endpoint;
    if (this.format.path !== DEBIT_CHAIN.path || access.useWatchtowers || access.staleWatchtower)
      return undefined;
    if (refundsOf === undefined && !(recipient !== undefined && match === 'canonical')) return undefined;
    return { channel, from, limit, reference, recipient, refundsOf, nonce: generateRandomHex(32) };
  }

  /** Iterates up to the chain's head. The timeout applies to each page. */
  async *list(options: ListOptions = {}): AsyncGenerator<E, void> {
    const cursor = new Cursor(options.from ?? 1n, isSearch(options));
    for await (const entries of this.#readPages(cursor.sequence, options)) {
      for (const entry of entries) {
        cursor.advance(entry);
        yield entry;
      }
    }
  }

  /**
   * Iterates over past and future entries with no gap or duplicate, reconnecting for as long as it
   * takes. It throws only if evidence is invalid or cannot be stored, a node rejects the request, or
   * the zone is sealed.
   */
  async *stream({ from = 1n, onConnectionChange, ...options }: StreamOptions = {}): AsyncGenerator<E, void> {
    const { nodes, network, access } = this.endpoint;
    const link = linkSignals(options.signal, access.closeSignal);
    const { signal } = link;
    const isAborted = () => signal.aborted;
    const cursor = new Cursor(from);
    const monitor = new ConnectionMonitor(onConnectionChange, () => nodes.lastFailure);
    const resumption = new StreamResumption();
    const lag = new StreamLag();
    try {
      for (let attemptIndex = 0; !isAborted(); attemptIndex++) {
        monitor.startConnecting();
        try {
          const batches = resumption.isResuming
            ? this.#readStream(cursor, lag, signal)
            : this.#followChain(cursor, lag, signal);
          for await (const entries of batches) {
            monitor.acceptAnswer();
            resumption.acceptAnswer();
            for (const entry of entries) {
              const resolved = this.resolver?.needsLookup(entry)
                ? await waitForResolution(this.resolver, entry, monitor, signal)
                : entry;
              if (isAborted()) return;
              cursor.advance(entry);
              attemptIndex = 0;
              yield resolved;
            }
          }
          monitor.startConnecting();
          await (nodes.canStream
            ? nodes.backOff(attemptIndex, new ConnectionError('the stream ended'), signal)
            : sleep(POLL_INTERVAL_MILLIS, signal, 'the next poll'));
        } catch (error) {
          // A page waits for the confirmation, which the monitor reports as an outage if it takes long.
          const isUndecided = error instanceof TimeoutError || error instanceof UnconfirmedEvidenceError;
          if (!isTransient(error) && !isUndecided) throw error;
          if (error instanceof SilenceError && !isAborted()) monitor.reportSilence(error);
          monitor.startConnecting();
          // An abort rejects these waits, and the loop's condition then ends the stream.
          if (isTransient(error) && network.topology.gateways.length > 0)
            await ignoreTimeout(resumption.delayAttempt(error, signal));
          if (!resumption.isResuming) await ignoreTimeout(nodes.backOff(attemptIndex, error, signal));
        }
      }
    } finally {
      monitor.stopTimer();
      link.dispose();
    }
  }

  /** After the first timeout, it only marks the entries that need a lookup. */
  async #resolvePage(entries: readonly E[], options: CallOptions): Promise<readonly E[]> {
    const { resolver } = this;
    if (!resolver || !entries.some((entry) => resolver.needsLookup(entry))) return entries;
    return this.endpoint.runCall(options, async (signal) => {
      const results: E[] = [];
      let isSilent = false;
      for (const entry of entries) {
        let result: E | undefined = entry;
        if (resolver.needsLookup(entry)) {
          const lookupOptions = { signal, timeoutMillis: PAGE_LOOKUP_TIMEOUT_MILLIS };
          result = isSilent ? undefined : await ignoreTimeout(resolver.resolveEntry(entry, lookupOptions));
          isSilent = !result;
        }
        results.push(result ?? { ...entry, isDeliveryUnknown: true });
      }
      return results;
    });
  }

  /** Sizes each page by the time that the last one took, so that a slow link makes progress. */
  async *#readPages(first: bigint, options: ListOptions): AsyncGenerator<readonly E[]> {
    let from: bigint | undefined = first;
    let limit = FIRST_PAGE_SIZE;
    while (from !== undefined) {
      const startTime = performance.now();
      const page: Page<E> = await this.getPage({ ...options, from, limit });
      const growth = Math.min(TARGET_PAGE_MILLIS / (performance.now() - startTime), 8);
      limit = Math.min(Math.max(Math.floor(limit * growth), FIRST_PAGE_SIZE), MAX_PAGE_SIZE);
      yield page.entries;
      from = page.next;
    }
  }

  /** Catches up with pages, whose size suits the link, then reads the live stream. */
  async *#followChain(
    cursor: Cursor,
    lag: StreamLag,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<readonly E[]> {
    for await (const entries of this.#readPages(cursor.sequence, { signal, resolveDeliveries: false })) {
      // An empty page is no sign of a connection: a gateway serves it from the watchtowers during an outage.
      if (entries.length > 0) yield entries;
    }
    if (!this.endpoint.nodes.canStream) {
      // Only the zone's leader serves the view.
      await this.endpoint.runCall({ signal }, (readSignal) =>
        this.endpoint.read(ChannelView, '', readSignal),
      );
      yield [];
      return;
    }
    yield* this.#readStream(cursor, lag, signal);
  }

  async *#readStream(
    cursor: Cursor,
    lag: StreamLag,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<readonly E[]> {
    const path = `${this.format.path}/stream?from=${cursor.sequence}`;
    const splitter = new StreamSplitter();
    const batches = readStreamBatches(
      (readSignal) => this.endpoint.streamChunks(path, readSignal, splitter),
      splitter,
      signal,
    );
    lag.recordOpening(performance.now());
    for await (const { items, arrivalTime } of batches) {
      const records = decodeAnswer('a stream', () =>
        items.flatMap((item) =>
          typeof item === 'string'
            ? [parseJson(this.format.recordCodec, item)]
            : this.format.decodePage(item).records,
        ),
      );
      const entries = await waitUnlessAborted(this.#verifyRecords(records), signal);
      const isMarked = (index: number) => {
        const item = items[index];
        return typeof item !== 'string' || parseJson(StreamMark, item).finalityUnknown === true;
      };
      yield await this.#storeEntries(
        entries.map((entry, index) => applyFinalityMark(entry, () => isMarked(index))),
      );
      const last = entries.at(-1);
      if (last && lag.recordArrival(last.time, arrivalTime) && this.endpoint.skipStreamGateway())
        throw new ConnectionError('the gateway delivers entries late');
    }
  }

  #verifyRecords(records: readonly unknown[]): Promise<readonly E[]> {
    return Promise.all(
      records.map(async (record) => {
        const entry = await this.format.verifyRecord(this.endpoint.network.answerVerifier, record);
        requireEqual("the entry's channel", entry.channel, this.endpoint.address);
        return entry;
      }),
    );
  }

  async #storeEntries(entries: readonly E[]): Promise<readonly E[]> {
    return this.acceptEntries && entries.length > 0 ? this.acceptEntries(entries) : entries;
  }
}

/** A stream yields an entry once, so it waits for the ledger, and reports that as a lost connection. */
async function waitForResolution<E>(
  resolver: DeliveryResolver<E>,
  entry: E,
  monitor: ConnectionMonitor,
  signal: AbortSignal,
): Promise<E> {
  monitor.startConnecting();
  for (;;) {
    const resolved = await ignoreTimeout(resolver.resolveEntry(entry, { signal }), signal);
    if (resolved) {
      monitor.acceptAnswer();
      return resolved;
    }
  }
}

function formatQuery(
  from: bigint,
  limit: number,
  { reference, recipient, match, depositId, refundsOf }: ListOptions,
): string {
  if (!Number.isInteger(limit) || limit < 1 || limit > MAX_PAGE_SIZE) {
    throw new InputError(`expected 1 to ${MAX_PAGE_SIZE}, got ${limit}`, 'limit');
  }
  if (recipient !== undefined && !reference) throw new InputError('it needs a reference', 'recipient');
  let query = `from=${checkField('from', positiveU64, from)}&limit=${limit}`;
  if (reference !== undefined) {
    query += `&reference=${encodeURIComponent(checkField('reference', referenceText, reference))}`;
  }
  if (recipient !== undefined) query += `&recipient=${checkField('recipient', address, recipient)}`;
  if (match === 'canonical') query += '&match=canonical';
  if (depositId !== undefined) query += `&deposit=${checkField('depositId', hash, depositId)}`;
  if (refundsOf !== undefined) query += `&refunds_of=${checkField('refundsOf', hash, refundsOf)}`;
  return query;
}

function matchesFilters(
  entry: ChainEntry & { recipient?: Address },
  { reference, recipient, match, depositId, refundsOf }: ListOptions,
): boolean {
  const isCanonicalMatch =
    match === 'canonical' && canonicalizeReference(entry.reference ?? '') === reference;
  return (
    (reference === undefined || entry.reference === reference || isCanonicalMatch) &&
    (recipient === undefined || entry.recipient === parseAddress(recipient).address) &&
    (depositId === undefined || entry.id === depositId) &&
    (refundsOf === undefined || entry.reference?.startsWith(`refund:${refundsOf}:`) === true)
  );
}
