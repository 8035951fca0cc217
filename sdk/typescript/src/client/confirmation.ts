import { TimeoutError, UnconfirmedEvidenceError } from '../errors.js';
import { sleep, waitUnlessAborted } from './deadline.js';

const CONFIRMATION_INTERVAL_MILLIS = 500;

/**
 * Repeats `verify` while it lacks a ledger head that decides, as during the replacement of a zone's key.
 * It throws a `TimeoutError` once `signal` is aborted.
 */
export async function verifyWhenConfirmed<T>(verify: () => Promise<T>, signal: AbortSignal): Promise<T> {
  let problem: Error | undefined;
  for (;;) {
    try {
      return await waitUnlessAborted(verify(), signal);
    } catch (error) {
      if (!(error instanceof UnconfirmedEvidenceError || error instanceof TimeoutError)) throw error;
      if (!signal.aborted) problem = error;
      await sleep(CONFIRMATION_INTERVAL_MILLIS, signal, problem ?? 'the evidence is not verified yet');
    }
  }
}
