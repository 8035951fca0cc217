import { ConnectionError } from './http.js';

export type ConnectionState =
  | { readonly isConnected: true }
  /** Entries may have been signed that the stream has not seen. It keeps reconnecting. */
  | { readonly isConnected: false; readonly cause: Error };

/** A token's renewal or a leader change ends a stream for less than this, and is not reported. */
const RECONNECTION_MILLIS = 3000;

/** Reports the changes of one stream's connection. */
export class ConnectionMonitor {
  #isConnected: boolean | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly onChange: ((state: ConnectionState) => void) | undefined,
    private readonly getLastFailure: () => Error | undefined,
  ) {}

  startConnecting(): void {
    this.#timer ??= setTimeout(() => {
      const cause =
        this.getLastFailure() ?? new ConnectionError(`no answer within ${RECONNECTION_MILLIS} ms`);
      this.#report({ isConnected: false, cause });
    }, RECONNECTION_MILLIS);
  }

  reportSilence(cause: Error): void {
    this.#report({ isConnected: false, cause });
  }

  acceptAnswer(): void {
    this.stopTimer();
    this.#report({ isConnected: true });
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #report(state: ConnectionState): void {
    if (state.isConnected === this.#isConnected) return;
    this.#isConnected = state.isConnected;
    this.onChange?.(state);
  }
}
