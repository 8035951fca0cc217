import { checkField, parseJson } from '../encoding/codec.js';
import { positiveU64 } from '../encoding/primitives.js';
import { InputError, NereidError, requireEqual, requireEvidence, TimeoutError } from '../errors.js';
import { referenceText } from '../protocol/channel-types.js';
import type { ChannelEndpoint } from './channel-endpoint.js';
import type { CallOptions } from './deadline.js';
import type { ChainEntry, ChainFormat } from './entries.js';
import { backOff, ConnectionError, isTransient } from './node-group.js';

export const MAX_PAGE_SIZE = 1000;
const MAX_LINE_LENGTH = 1 << 20;

export interface ListOptions extends CallOptions {
  /** The first sequence. Default: 1. */
  readonly from?: bigint;
  /** Only the entries with this reference. The node is trusted to omit none. */
  readonly reference?: string;
}

export interface PageOptions extends ListOptions {
  /** 1 to 1,000. Default: 100. A page may be shorter. */
  readonly limit?: number;
}

export interface StreamOptions {
  /** The first sequence: the last one processed, plus 1. Default: 1. */
  readonly from?: bigint;
  /** Ends the stream, without an error. */
  readonly signal?: AbortSignal;
}

export interface Page<E> {
  readonly entries: readonly E[];
  readonly headSequence: bigint;
  /** The `from` of the next page, or undefined after the last one. */
  readonly next: bigint | undefined;
}

/** Checks that entries follow each other by sequence and hash. */
class Cursor {
  #stateHash: string | undefined;

  constructor(
    public sequence: bigint,
    private readonly reference?: string,
  ) {}

  advance(entry: ChainEntry): void {
    if (this.reference === undefined) {
      requireEqual('the next sequence', entry.sequence, this.sequence);
      requireEqual('the prior hash', entry.priorStateHash, this.#stateHash ?? entry.priorStateHash);
    } else {
      requireEvidence(
        entry.sequence >= this.sequence,
        `sequence ${entry.sequence} is below ${this.sequence}`,
      );
      requireEvidence(entry.reference === this.reference, `entry ${entry.sequence} has another reference`);
    }
    this.sequence = entry.sequence + 1n;
    this.#stateHash = entry.stateHash;
  }
}

/** Reads one of a channel's two chains. Every entry is verified before it is returned. */
export class Chain<E extends ChainEntry> {
  constructor(
    private readonly endpoint: ChannelEndpoint,
    private readonly format: ChainFormat<unknown, E>,
  ) {}

  async getPage(options: PageOptions = {}): Promise<Page<E>> {
    const { from = 1n, limit = 100, reference } = options;
    if (!Number.isInteger(limit) || limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new InputError(`expected 1 to ${MAX_PAGE_SIZE}, got ${limit}`, 'limit');
    }
    let path = `${this.format.path}?from=${checkField('from', positiveU64, from)}&limit=${limit}`;
    if (reference !== undefined) {
      path += `&reference=${encodeURIComponent(checkField('reference', referenceText, reference))}`;
    }
    const { records, headSequence } = await this.endpoint.network.runCall(options, (signal) =>
      this.endpoint.read(this.format.pageCodec, path, signal),
    );
    const entries = await this.#verifyRecords(records);
    const cursor = new Cursor(from, reference);
    for (const entry of entries) cursor.advance(entry);
    const hasMore = cursor.sequence <= headSequence;
    requireEvidence(
      entries.length > 0 || !hasMore || reference !== undefined,
      `the page from ${from} is empty, but head_sequence is ${headSequence}`,
    );
    return { entries, headSequence, next: hasMore && entries.length > 0 ? cursor.sequence : undefined };
  }

  /** Iterates up to the chain's head. The timeout applies to each page. */
  async *list(options: ListOptions = {}): AsyncGenerator<E, void> {
    const cursor = new Cursor(options.from ?? 1n, options.reference);
    for await (const entries of this.#readPages(cursor.sequence, options)) {
      for (const entry of entries) {
        cursor.advance(entry);
        yield entry;
      }
    }
  }

  /**
   * Iterates over past and future entries with no gap or duplicate, reconnecting for as long as it
   * takes. It throws only if evidence is invalid or a node rejects the request.
   */
  async *stream({ from = 1n, signal }: StreamOptions = {}): AsyncGenerator<E, void> {
    const cursor = new Cursor(from);
    for (let attemptIndex = 0; !signal?.aborted; attemptIndex++) {
      let failure: Error = new ConnectionError('the stream ended');
      try {
        for await (const entries of this.#followChain(cursor, signal)) {
          for (const entry of entries) {
            if (signal?.aborted) return;
            cursor.advance(entry);
            attemptIndex = 0;
            yield entry;
          }
        }
      } catch (error) {
        if (!isTransient(error) && !(error instanceof TimeoutError)) throw error;
        failure = error;
      }
      // An abort rejects this wait, and the loop's condition then ends the stream.
      await backOff(attemptIndex, failure, signal).catch(() => undefined);
    }
  }

  async *#readPages(first: bigint, options: ListOptions): AsyncGenerator<readonly E[]> {
    let from: bigint | undefined = first;
    while (from !== undefined) {
      const page: Page<E> = await this.getPage({ ...options, from, limit: MAX_PAGE_SIZE });
      yield page.entries;
      from = page.next;
    }
  }

  /** Catches up with binary pages, which are cheaper to decode, then reads the live stream. */
  async *#followChain(cursor: Cursor, signal: AbortSignal | undefined): AsyncGenerator<readonly E[]> {
    yield* this.#readPages(cursor.sequence, { signal });
    const decoder = new TextDecoder();
    let partialLine = '';
    for await (const chunk of this.endpoint.streamChunks(
      `${this.format.path}/stream?from=${cursor.sequence}`,
      signal,
    )) {
      const lines = (partialLine + decoder.decode(chunk, { stream: true })).split('\n');
      partialLine = lines.pop() ?? '';
      if (partialLine.length > MAX_LINE_LENGTH)
        throw new NereidError(`a stream line exceeds ${MAX_LINE_LENGTH} characters`);
      const records = lines
        .filter((line) => line.trim() !== '')
        .map((line) => parseJson(this.format.recordCodec, line));
      yield await this.#verifyRecords(records);
    }
  }

  #verifyRecords(records: readonly unknown[]): Promise<E[]> {
    return Promise.all(
      records.map(async (record) => {
        const entry = await this.format.verifyRecord(this.endpoint.network.verifier, record);
        requireEqual("the entry's channel", entry.channel, this.endpoint.address);
        return entry;
      }),
    );
  }
}
