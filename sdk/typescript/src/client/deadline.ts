import { rejectValue } from '../encoding/codec.js';
import { TimeoutError } from '../errors.js';

export interface CallOptions {
  /** The limit of the whole call, retries included. The default is the client's: 30 s. */
  readonly timeoutMillis?: number;
  /** Ends the call early, as if its timeout had elapsed. */
  readonly signal?: AbortSignal;
}

interface Abortable {
  abort(): void;
}

const childrenBySignal = new WeakMap<AbortSignal, Set<Abortable>>();

/** Many calls may share a signal, and Node warns about more than 10 listeners, so they share one. */
function getChildren(signal: AbortSignal): Set<Abortable> {
  const existing = childrenBySignal.get(signal);
  if (existing) return existing;
  const children = new Set<Abortable>();
  childrenBySignal.set(signal, children);
  signal.addEventListener('abort', () => {
    for (const child of children) child.abort();
  });
  return children;
}

/** A signal that aborts after a timeout or with its parent. `dispose` releases the timer and listener. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    /** A change applies from the next `restartTimer`. */
    public timeoutMillis: number,
    private readonly parent?: AbortSignal,
  ) {
    // A larger delay overflows setTimeout, which then fires at once.
    if (!(timeoutMillis > 0 && timeoutMillis < 2 ** 31))
      rejectValue('a timeoutMillis of 1 to 2^31 - 1', timeoutMillis);
    if (parent?.aborted) this.abort();
    if (parent) getChildren(parent).add(this);
    this.restartTimer();
  }

  readonly abort = (): void => this.#controller.abort();

  /** React Native's `AbortSignal` lacks this method. */
  throwIfAborted(): void {
    if (this.signal.aborted) throw new Error('aborted');
  }

  restartTimer(): void {
    this.stopTimer();
    this.#timer = setTimeout(this.abort, this.timeoutMillis);
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
  }

  dispose(): void {
    this.stopTimer();
    if (this.parent) getChildren(this.parent).delete(this);
  }
}

export async function runWithDeadline<T>(
  options: CallOptions,
  defaultTimeoutMillis: number,
  run: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const deadline = new Deadline(options.timeoutMillis ?? defaultTimeoutMillis, options.signal);
  try {
    return await run(deadline.signal);
  } finally {
    // Ends the concurrent requests that the call no longer waits for.
    deadline.abort();
    deadline.dispose();
  }
}

/** A signal that aborts with any of `parents`, until `dispose`. React Native lacks `AbortSignal.any`. */
export function linkSignals(...parents: (AbortSignal | undefined)[]): {
  signal: AbortSignal;
  dispose(): void;
} {
  const controller = new AbortController();
  for (const parent of parents) {
    if (parent?.aborted) controller.abort();
    if (parent) getChildren(parent).add(controller);
  }
  const dispose = () => {
    for (const parent of parents) if (parent) getChildren(parent).delete(controller);
  };
  return { signal: controller.signal, dispose };
}

/** Waits for `promise`, which other calls may share, or throws a `TimeoutError` once `signal` is aborted. */
export function waitUnlessAborted<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const child = { abort: () => reject(new TimeoutError('timed out or aborted')) };
    const children = getChildren(signal).add(child);
    if (signal.aborted) child.abort();
    void promise.then(resolve, reject).finally(() => children.delete(child));
  });
}

/** Resolves to undefined if `promise` times out, unless `parent`, the caller's own deadline, has passed. */
export async function ignoreTimeout<T>(promise: Promise<T>, parent?: AbortSignal): Promise<T | undefined> {
  try {
    return await promise;
  } catch (error) {
    if (error instanceof TimeoutError && !parent?.aborted) return undefined;
    throw error;
  }
}

/** Waits for `delayMillis`, or throws a `TimeoutError` that names `cause` once `signal` is aborted. */
export async function sleep(
  delayMillis: number,
  signal: AbortSignal | undefined,
  cause: Error | string,
): Promise<void> {
  const deadline = new Deadline(Math.max(delayMillis, 1), signal);
  if (!deadline.signal.aborted) {
    await new Promise((resolve) => deadline.signal.addEventListener('abort', resolve));
  }
  deadline.dispose();
  if (signal?.aborted) {
    throw new TimeoutError(`timed out or aborted: ${typeof cause === 'string' ? cause : cause.message}`, {
      cause,
    });
  }
}
