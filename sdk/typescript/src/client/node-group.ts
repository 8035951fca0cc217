import type { Bytes } from '../encoding/bytes.js';
import { type Codec, decodeVersioned, parseJson } from '../encoding/codec.js';
import { decodeUtf8 } from '../encoding/primitives.js';
import { NereidError } from '../errors.js';
import { COMPACT_PAGE_MEDIA_TYPE } from '../protocol/compact-page.js';
import { Deadline, sleep } from './deadline.js';
import { Hedger } from './hedging.js';
import {
  ApiError,
  collectChunks,
  ConnectionError,
  decodeAnswer,
  describeFailure,
  type Fetch,
  type FetchResponse,
  hasErrorCode,
  isTransient,
  readBody,
  requireMediaType,
  SilenceError,
} from './http.js';

/** A zone answers a submission within 2 s, so a node that is silent for longer is skipped. */
const IDLE_TIMEOUT_MILLIS = 4000;
/** Longer than a redirect or an election takes. */
const OUTAGE_MILLIS = 1000;
const FAST_RETRY_COUNT = 24;
/** Each refusal for overload doubles the wait that the node asks for, up to this. */
const MAX_OVERLOAD_DELAY_MILLIS = 2000;
/** Pages are shed first and for longest, so their retries would otherwise outnumber payments. */
const MAX_PAGE_OVERLOAD_DELAY_MILLIS = 8000;
/** A longer `Retry-After` would outlast a transfer. */
const MAX_RETRY_AFTER_SECONDS = 30;

/** The `Retry-After` of a failure's response, which is all that the refusal of a proxy carries. */
const headerDelays = new WeakMap<Error, number>();

function parseRetryAfterMillis(headers: FetchResponse['headers']): number {
  const value = headers?.get('retry-after') ?? '';
  return /^\d+$/.test(value) ? 1000 * Math.min(Number(value), MAX_RETRY_AFTER_SECONDS) : 0;
}

/** Returns the least wait after `error`, which ended attempt `attemptIndex`. */
function computeRequestedMillis(error: Error, attemptIndex: number, isPage: boolean): number {
  if (!(error instanceof ApiError)) return headerDelays.get(error) ?? 0;
  const millis = error.body.leaderUrl === undefined ? error.body.retryAfterMillis : 0;
  if (error.code !== 'overloaded') return millis;
  const maxMillis = isPage ? MAX_PAGE_OVERLOAD_DELAY_MILLIS : MAX_OVERLOAD_DELAY_MILLIS;
  return Math.max(millis, Math.min(millis * 2 ** Math.min(attemptIndex, 16), maxMillis));
}

export interface NodeRequest {
  readonly path: string;
  readonly headers?: Record<string, string>;
  /** Makes the request a POST. */
  readonly body?: Bytes | string;
  readonly signal: AbortSignal | undefined;
  readonly idleTimeoutMillis?: number;
  /** Identifies a node's response if its body may stay empty for long. */
  readonly expectedMediaTypes?: readonly string[];
  /** Is asked after each chunk, and can only shorten the idle timeout. */
  readonly getIdleTimeoutMillis?: () => number;
  /** Returns false once the request must not be sent to a further node. */
  readonly canRepeat?: () => boolean;
  /** Receives the headers of each attempt's response. */
  readonly onHeaders?: (headers: FetchResponse['headers']) => void;
}

/** The base URLs of a group, which may change. */
export interface UrlSource {
  listUrls(): readonly string[];
  /** Resolves once there are URLs, or rejects if there will be none. */
  discover?(signal: AbortSignal | undefined): Promise<void>;
  /** Looks in the background for nodes that have moved. */
  refresh?(signal?: AbortSignal): void;
  /** A node has named a leader outside the list, so its zone may have moved. */
  reportMoved?(): void;
}

export interface GroupOptions {
  readonly idleTimeoutMillis?: number;
  /** Returns how many of the first URLs are gateways, among which a slow request is hedged. */
  readonly countGateways?: () => number;
  /** Runs before each retry of a lasting failure, and may reject to end the retries. */
  readonly onOutage?: (signal: AbortSignal | undefined) => Promise<void>;
}

/** Interchangeable nodes, such as a zone's replicas. Requests go to the last one that answered. */
export class NodeGroup {
  /** The latest transient failure since the last success, which explains a timeout. */
  lastFailure: Error | undefined;
  /** False if `fetch` delivers a body only once it is complete. */
  canStream = true;
  readonly #hedger = new Hedger();
  #index = 0;
  #failingSince = 0;
  #timeoutCount = 0;
  #hasUnreachableNode = false;

  constructor(
    private readonly source: UrlSource,
    private readonly fetch: Fetch,
    private readonly options: GroupOptions = {},
  ) {}

  /** Returns one group for each node of this group. */
  split(): NodeGroup[] {
    return this.source.listUrls().map((url) => new NodeGroup({ listUrls: () => [url] }, this.fetch));
  }

  fetchJson<T>(codec: Codec<T>, request: NodeRequest): Promise<T> {
    return this.fetchValue((body) => parseJson(codec, decodeUtf8(body)), request);
  }

  fetchBinary<T>(codec: Codec<T>, request: NodeRequest): Promise<T> {
    return this.fetchValue((body) => decodeVersioned(codec, body), request);
  }

  /** Returns the decoded body, retrying transient failures until the request's signal aborts. */
  async fetchValue<T>(decodeBody: (body: Uint8Array) => T, request: NodeRequest): Promise<T> {
    let failure: Error | undefined;
    for (let attemptIndex = 0; ; attemptIndex++) {
      const index = this.#index;
      try {
        const body = await collectChunks(this.streamChunks(request));
        const value = decodeAnswer(`the answer of ${this.#getUrl(index)}`, () => decodeBody(body));
        this.reportSuccess();
        return value;
      } catch (error) {
        if (!isTransient(error)) throw error;
        // An attempt that the caller's deadline cut short does not explain the timeout.
        if (!request.signal?.aborted) this.reportFailure(error, index);
        if (failure === undefined || !request.signal?.aborted) failure = error;
        const isPage = request.headers?.accept === COMPACT_PAGE_MEDIA_TYPE;
        await this.backOff(attemptIndex, failure, request.signal, isPage);
      }
    }
  }

  /** Makes one attempt. After a transient failure, the next attempt goes to another node. */
  async *streamChunks(request: NodeRequest): AsyncGenerator<Uint8Array> {
    if (this.source.listUrls().length === 0) await this.source.discover?.(request.signal);
    let index = this.#index;
    let url = `${this.#getUrl(index)}${request.path}`;
    // If several nodes in turn were too slow, the link is. A handshake shows no progress to wait on.
    const slowLinkMillis = IDLE_TIMEOUT_MILLIS * Math.min(Math.max(this.#timeoutCount - 1, 0), 3);
    const idleMillis =
      (request.idleTimeoutMillis ?? this.options.idleTimeoutMillis ?? IDLE_TIMEOUT_MILLIS) + slowLinkMillis;
    const idleDeadline = new Deadline(idleMillis, request.signal);
    const startTime = performance.now();
    let isUnanswered = true;
    let isComplete = false;
    let headerDelayMillis = 0;
    try {
      idleDeadline.throwIfAborted();
      const { response, answeringIndex } = await this.#sendRequest(request, index, idleDeadline.signal);
      if (answeringIndex !== index) {
        this.#index = index = answeringIndex;
        url = `${this.#getUrl(index)}${request.path}`;
      }
      isUnanswered = false;
      request.onHeaders?.(response.headers);
      if (response.status !== 200) headerDelayMillis = parseRetryAfterMillis(response.headers);
      this.canStream = response.body !== undefined;
      if (request.expectedMediaTypes) requireMediaType(url, response, request.expectedMediaTypes);
      // The empty chunk says that a node has accepted the request.
      if (response.status === 200) yield new Uint8Array();
      for await (const chunk of readBody(url, response, idleDeadline)) {
        yield chunk;
        const promisedMillis = request.getIdleTimeoutMillis?.() ?? Infinity;
        idleDeadline.timeoutMillis = Math.min(idleMillis, promisedMillis + slowLinkMillis);
      }
      isComplete = true;
    } catch (cause) {
      const isTimedOut = idleDeadline.signal.aborted;
      const reason = isTimedOut ? 'no answer in time' : describeFailure(cause);
      const error =
        cause instanceof NereidError
          ? cause
          : new (isTimedOut ? SilenceError : ConnectionError)(`${url}: ${reason}`, { cause });
      if (headerDelayMillis > 0) headerDelays.set(error, headerDelayMillis);
      if (isTransient(error) && !request.signal?.aborted) {
        if (isTimedOut && index === this.#index) this.#timeoutCount++;
        this.reportFailure(error, index);
        this.#failingSince = Math.min(
          this.#failingSince,
          Math.max(startTime, performance.now() - idleDeadline.timeoutMillis),
        );
      } else if (isUnanswered && index === this.#index && performance.now() - startTime >= OUTAGE_MILLIS) {
        // Otherwise calls with short timeouts would never leave a silent node.
        this.skipNode();
      }
      throw error;
    } finally {
      if (!isComplete) idleDeadline.abort();
      idleDeadline.dispose();
    }
  }

  async #sendRequest(
    request: NodeRequest,
    index: number,
    signal: AbortSignal,
  ): Promise<{ response: FetchResponse; answeringIndex: number }> {
    const bindNode = (nodeIndex: number) => (requestSignal: AbortSignal) =>
      this.fetch(`${this.#getUrl(nodeIndex)}${request.path}`, {
        method: request.body === undefined ? 'GET' : 'POST',
        headers: request.headers ?? {},
        body: request.body,
        signal: requestSignal,
        redirect: 'error',
      });
    const gatewayCount = this.options.countGateways?.() ?? 0;
    if (gatewayCount < 2 || index >= gatewayCount || hasErrorCode(this.lastFailure, 'overloaded'))
      return { response: await bindNode(index)(signal), answeringIndex: index };
    const nextIndex = (index + 1) % gatewayCount;
    const selectHedge = () => (request.canRepeat?.() === false ? undefined : bindNode(nextIndex));
    const { response, isHedge } = await this.#hedger.sendHedged(bindNode(index), selectHedge, signal);
    return { response, answeringIndex: isHedge ? nextIndex : index };
  }

  /** Makes the next request go to another node. */
  skipNode(): void {
    this.#index = (this.#index + 1) % Math.max(this.source.listUrls().length, 1);
  }

  reportSuccess(): void {
    if (this.#hasUnreachableNode) this.source.refresh?.();
    this.#hasUnreachableNode = false;
    this.lastFailure = undefined;
    this.#timeoutCount = Math.max(this.#timeoutCount - 0.25, 0);
  }

  /** Moves to the leader that `error` names, or else to the next node. Each error counts once. */
  reportFailure(error: ApiError | ConnectionError, failedIndex = this.#index): void {
    if (error === this.lastFailure) return;
    if (!this.lastFailure) this.#failingSince = performance.now();
    this.lastFailure = error;
    this.#hasUnreachableNode ||= error instanceof ConnectionError;
    if (failedIndex !== this.#index || hasErrorCode(error, 'overloaded')) return;
    // Read tokens go only to configured nodes, whatever URL a node names.
    const urls = this.source.listUrls();
    const leaderUrl = error instanceof ApiError ? error.body.leaderUrl : undefined;
    const leaderIndex = urls.indexOf(leaderUrl ?? '');
    if (leaderUrl !== undefined && leaderIndex < 0) this.source.reportMoved?.();
    this.#index = leaderIndex >= 0 ? leaderIndex : (failedIndex + 1) % Math.max(urls.length, 1);
  }

  /** Waits before the next attempt: exponentially longer, or one to two times what the node asked for. */
  async backOff(
    attemptIndex: number,
    error: Error,
    signal: AbortSignal | undefined,
    isPage = false,
  ): Promise<void> {
    if (this.lastFailure && performance.now() - this.#failingSince >= OUTAGE_MILLIS) {
      if (this.#hasUnreachableNode) this.source.refresh?.(signal);
      await this.options.onOutage?.(signal);
    }
    const delayMillis = attemptIndex < FAST_RETRY_COUNT ? Math.min(2 ** attemptIndex, 250) : 1000;
    const requestedMillis = computeRequestedMillis(error, attemptIndex, isPage) * (1 + Math.random());
    await sleep(Math.max(delayMillis * (0.5 + Math.random() / 2), requestedMillis), signal, error);
  }

  #getUrl(index: number): string {
    const urls = this.source.listUrls();
    return urls[index % urls.length] ?? '';
  }
}
