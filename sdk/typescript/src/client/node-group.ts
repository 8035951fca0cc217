import type { Bytes } from '../encoding/bytes.js';
import { type Codec, parseJson } from '../encoding/codec.js';
import { decodeUtf8 } from '../encoding/primitives.js';
import { NereidError } from '../errors.js';
import { ErrorBody, type ErrorCode } from '../protocol/api-types.js';
import { Deadline, sleep } from './deadline.js';

export const BINARY_MEDIA_TYPE = 'application/vnd.nereid.batch';

/** A zone answers a submission within 2 s, so a node that is silent for longer is skipped. */
const IDLE_TIMEOUT_MILLIS = 4000;
const MAX_RESPONSE_BYTES = 64 << 20;

/** The part of the standard `fetch` that the SDK uses. */
export type Fetch = (
  url: string,
  init: {
    method: string;
    headers: Record<string, string>;
    body?: Bytes | string;
    signal: AbortSignal;
    redirect: 'error';
  },
) => Promise<Pick<Response, 'status' | 'body'>>;

/** A node's error response. docs/openapi.yaml lists the codes. */
export class ApiError extends NereidError {
  override name = 'ApiError';
  readonly code: ErrorCode;

  constructor(readonly body: ErrorBody) {
    super(`${body.code}: ${body.message}`);
    this.code = body.code;
  }
}

/** A request got no complete answer from a node. */
export class ConnectionError extends NereidError {
  override readonly name = 'ConnectionError';
}

export interface NodeRequest {
  readonly path: string;
  readonly headers?: Record<string, string>;
  /** Makes the request a POST. */
  readonly body?: Bytes | string;
  readonly signal: AbortSignal | undefined;
  readonly idleTimeoutMillis?: number;
}

export function isTransient(error: unknown): error is ApiError | ConnectionError {
  return error instanceof ConnectionError || hasErrorCode(error, 'not_leader', 'overloaded', 'unavailable');
}

export function hasErrorCode(error: unknown, ...codes: ErrorCode[]): error is ApiError {
  return error instanceof ApiError && codes.includes(error.code);
}

/** Waits before the next attempt: exponentially longer up to 250 ms, or as long as the node asked. */
export function backOff(attemptIndex: number, error: Error, signal: AbortSignal | undefined): Promise<void> {
  const body = error instanceof ApiError ? error.body : undefined;
  const jitteredMillis = Math.min(2 ** attemptIndex, 250) * (0.5 + Math.random() / 2);
  const requestedMillis = body?.leaderUrl === undefined ? (body?.retryAfterMillis ?? 0) : 0;
  return sleep(Math.max(jitteredMillis, requestedMillis), signal, error);
}

/** Interchangeable nodes, such as a zone's replicas. Requests go to the last one that answered. */
export class NodeGroup {
  /** The latest transient failure since the last success, which explains a timeout. */
  lastFailure: Error | undefined;
  #index = 0;

  constructor(
    private readonly urls: readonly string[],
    private readonly fetch: Fetch,
  ) {}

  /** Returns the response body, retrying transient failures until the request's signal aborts. */
  async fetchBytes(request: NodeRequest): Promise<Uint8Array> {
    let failure: Error | undefined;
    for (let attemptIndex = 0; ; attemptIndex++) {
      try {
        return await collectChunks(this.streamChunks(request));
      } catch (error) {
        if (!isTransient(error)) throw error;
        // An attempt that the caller's deadline cut short does not explain the timeout.
        if (failure === undefined || !request.signal?.aborted) failure = error;
        await backOff(attemptIndex, failure, request.signal);
      }
    }
  }

  async fetchJson<T>(codec: Codec<T>, request: NodeRequest): Promise<T> {
    return parseJson(codec, decodeUtf8(await this.fetchBytes(request)));
  }

  /** Makes one attempt. After a transient failure, the next attempt goes to another node. */
  async *streamChunks(request: NodeRequest): AsyncGenerator<Uint8Array> {
    const index = this.#index;
    const url = `${this.urls[index] ?? ''}${request.path}`;
    const idleDeadline = new Deadline(request.idleTimeoutMillis ?? IDLE_TIMEOUT_MILLIS, request.signal);
    let isComplete = false;
    try {
      const response = await this.fetch(url, {
        method: request.body === undefined ? 'GET' : 'POST',
        headers: request.headers ?? {},
        body: request.body,
        signal: idleDeadline.signal,
        redirect: 'error',
      });
      const chunks = readChunks(response.body, idleDeadline);
      if (response.status !== 200) throw parseError(url, response.status, await collectChunks(chunks));
      yield* chunks;
      isComplete = true;
      this.lastFailure = undefined;
    } catch (cause) {
      const reason = idleDeadline.signal.aborted ? 'no answer in time' : describeFailure(cause);
      const error =
        cause instanceof NereidError ? cause : new ConnectionError(`${url}: ${reason}`, { cause });
      if (isTransient(error)) this.reportFailure(error, index);
      throw error;
    } finally {
      if (!isComplete) idleDeadline.abort();
      idleDeadline.dispose();
    }
  }

  /** Moves to the leader that `error` names, or else to the next node. */
  reportFailure(error: ApiError | ConnectionError, failedIndex = this.#index): void {
    this.lastFailure = error;
    if (failedIndex !== this.#index || hasErrorCode(error, 'overloaded')) return;
    // Read tokens go only to configured nodes, whatever URL a node names.
    const leaderIndex = error instanceof ApiError ? this.urls.indexOf(error.body.leaderUrl ?? '') : -1;
    this.#index = leaderIndex >= 0 ? leaderIndex : (failedIndex + 1) % this.urls.length;
  }
}

async function* readChunks(body: Response['body'], idleDeadline: Deadline): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  // Node's fetch can stop following its signal once the headers have arrived.
  idleDeadline.signal.addEventListener('abort', () => void reader?.cancel().catch(() => undefined));
  while (reader) {
    idleDeadline.signal.throwIfAborted();
    idleDeadline.restartTimer();
    const { done, value } = await reader.read();
    idleDeadline.signal.throwIfAborted();
    // The time that the consumer takes is not the node's silence.
    idleDeadline.stopTimer();
    if (done) return;
    yield value;
  }
}

async function collectChunks(source: AsyncIterable<Uint8Array>): Promise<Uint8Array> {
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  for await (const chunk of source) {
    chunks.push(chunk);
    byteCount += chunk.length;
    if (byteCount > MAX_RESPONSE_BYTES)
      throw new NereidError(`a response exceeds ${MAX_RESPONSE_BYTES} bytes`);
  }
  const bytes = new Uint8Array(byteCount);
  let offset = 0;
  for (const chunk of chunks) {
    bytes.set(chunk, offset);
    offset += chunk.length;
  }
  return bytes;
}

function parseError(url: string, status: number, body: Uint8Array): NereidError {
  try {
    return new ApiError(parseJson(ErrorBody, decodeUtf8(body)));
  } catch (cause) {
    // A proxy in front of the node answered.
    const ErrorClass = status >= 500 || status === 429 ? ConnectionError : NereidError;
    return new ErrorClass(`${url}: HTTP ${status} without a Nereid error body`, { cause });
  }
}

/** `fetch` reports "fetch failed" and puts the reason, such as a rejected certificate, in `cause`. */
function describeFailure(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause instanceof Error ? error.cause.message : error.message;
}
