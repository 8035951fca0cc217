// One HTTP exchange, on the subset of `fetch` that browsers, Node.js and React Native share.
import type { Bytes } from '../encoding/bytes.js';
import { parseJson } from '../encoding/codec.js';
import { decodeUtf8 } from '../encoding/primitives.js';
import { InputError, NereidError } from '../errors.js';
import { ErrorBody, type ErrorCode } from '../protocol/api-types.js';
import type { Deadline } from './deadline.js';

export const BINARY_MEDIA_TYPE = 'application/vnd.nereid.batch';
const MAX_RESPONSE_BYTES = 64 << 20;

interface BodyReader {
  read(): Promise<{ done?: boolean; value?: Uint8Array }>;
  cancel(): Promise<void>;
}

export interface FetchResponse {
  readonly status: number;
  /** Without them, a stream cannot tell a node from a proxy's page with status 200. */
  readonly headers?: { get(name: string): string | null };
  /** Absent in React Native, which delivers only whole bodies. */
  readonly body?: { getReader(): BodyReader } | null;
  arrayBuffer?(): Promise<ArrayBuffer>;
}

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
) => Promise<FetchResponse>;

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

/** A connection showed no progress for its whole idle timeout. */
export class SilenceError extends ConnectionError {}

export function isTransient(error: unknown): error is ApiError | ConnectionError {
  return error instanceof ConnectionError || hasErrorCode(error, 'not_leader', 'overloaded', 'unavailable');
}

export function hasErrorCode(error: unknown, ...codes: ErrorCode[]): error is ApiError {
  return error instanceof ApiError && codes.includes(error.code);
}

/** Whether `error` proves that no byte of its request was sent. Browsers never give that proof. */
export function isConnectFailure(error: unknown): boolean {
  if (typeof error !== 'object' || error === null) return false;
  const { syscall, errors, cause } = error as { syscall?: string; errors?: unknown; cause?: unknown };
  if (Array.isArray(errors)) return errors.length > 0 && errors.every(isConnectFailure);
  return syscall === 'connect' || syscall === 'getaddrinfo' || isConnectFailure(cause);
}

/** Treats a body that `decodeBody` rejects, such as a captive portal's page, as a lost response. */
export function decodeAnswer<T>(description: string, decodeBody: () => T): T {
  try {
    return decodeBody();
  } catch (cause) {
    if (!(cause instanceof InputError)) throw cause;
    throw new ConnectionError(`${description} is not from a Nereid node: ${cause.message}`, { cause });
  }
}

/** Treats a successful response of another media type, such as a proxy's page, as a lost one. */
export function requireMediaType(
  url: string,
  { status, headers }: FetchResponse,
  expected: readonly string[],
): void {
  const contentType = headers?.get('content-type');
  if (status === 200 && headers && !expected.some((type) => contentType?.startsWith(type)))
    throw new ConnectionError(
      `${url}: the answer is not from a Nereid node: content-type is ${contentType}, expected ${expected.join(' or ')}`,
    );
}

/** Yields the body of a successful response. Each chunk restarts `idleDeadline`. */
export async function* readBody(
  url: string,
  response: FetchResponse,
  idleDeadline: Deadline,
): AsyncGenerator<Uint8Array> {
  const chunks = readChunks(response, idleDeadline);
  if (response.status === 200) {
    yield* chunks;
    return;
  }
  const body = await collectChunks(chunks);
  throw new ApiError(
    decodeAnswer(`${url}: HTTP ${response.status}`, () => parseJson(ErrorBody, decodeUtf8(body))),
  );
}

async function* readChunks(response: FetchResponse, idleDeadline: Deadline): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  if (!reader) {
    if (response.arrayBuffer) yield new Uint8Array(await response.arrayBuffer());
    return;
  }
  // Node's fetch can stop following its signal once the headers have arrived.
  idleDeadline.signal.addEventListener('abort', () => void reader.cancel().catch(() => undefined));
  for (;;) {
    idleDeadline.throwIfAborted();
    idleDeadline.restartTimer();
    const { value } = await reader.read();
    idleDeadline.throwIfAborted();
    // The time that the consumer takes is not the node's silence.
    idleDeadline.stopTimer();
    if (!value) return;
    yield value;
  }
}

export async function collectChunks(source: AsyncIterable<Uint8Array>): Promise<Uint8Array> {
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

/** `fetch` reports "fetch failed" and puts the reason, such as a rejected certificate, in `cause`. */
export function describeFailure(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause instanceof Error ? error.cause.message : error.message;
}
