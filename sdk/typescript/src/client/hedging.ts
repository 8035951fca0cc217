import { linkSignals } from './deadline.js';
import type { FetchResponse } from './http.js';

/** Far above a payment's latency even in an election, and leaves 0.6 s of 2 s for the hedge. */
const MIN_HEDGE_DELAY_MILLIS = 1400;

type Send = (signal: AbortSignal) => Promise<FetchResponse>;

export interface HedgedResponse {
  readonly response: FetchResponse;
  readonly isHedge: boolean;
}

/** Repeats a request once, at another gateway, if the first stays silent (journal/slow-gateways.md). */
export class Hedger {
  /** A hedge that lost shows a slow zone or link, so this doubles until an answer is fast. */
  #delayMillis = MIN_HEDGE_DELAY_MILLIS;

  /**
   * Returns the first response, and aborts the other request. `signal` also aborts that response's body, and
   * must not outlive the exchange. `selectHedge` returns undefined if no hedge may be sent at that time.
   */
  async sendHedged(
    send: Send,
    selectHedge: () => Send | undefined,
    signal: AbortSignal,
  ): Promise<HedgedResponse> {
    const startTime = performance.now();
    const controllers: AbortController[] = [];
    let timer: ReturnType<typeof setTimeout> | undefined;
    const result = await new Promise<HedgedResponse>((resolve, reject) => {
      const errors: Error[] = [];
      const startRequest = (sendRequest: Send, isHedge: boolean) => {
        const controller = new AbortController();
        controllers.push(controller);
        const sendLinked = async () => sendRequest(linkSignals(signal, controller.signal).signal);
        sendLinked().then(
          (response) => resolve({ response, isHedge }),
          (error: unknown) => {
            if (errors.push(error as Error) < controllers.length) return;
            // `isConnectFailure` needs both, since either request may have been sent.
            const { message } = error as Error;
            reject(errors.length > 1 ? Object.assign(new Error(message), { errors }) : (error as Error));
          },
        );
      };
      startRequest(send, false);
      timer = setTimeout(() => {
        const sendHedge = signal.aborted ? undefined : selectHedge();
        if (sendHedge) startRequest(sendHedge, true);
      }, this.#delayMillis);
    }).finally(() => clearTimeout(timer));
    controllers[result.isHedge ? 0 : 1]?.abort();
    if (controllers.length > 1 && !result.isHedge) this.#delayMillis *= 2;
    else if (performance.now() - startTime < MIN_HEDGE_DELAY_MILLIS)
      this.#delayMillis = MIN_HEDGE_DELAY_MILLIS;
    return result;
  }
}
