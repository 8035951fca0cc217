import { MAX_PAGE_SIZE } from '../client/chain.js';
import type { Channel } from '../client/channel.js';
import { runWithDeadline } from '../client/deadline.js';
import { requireEvidence } from '../errors.js';
import type { WalletState } from './wallet-state.js';

const EXIT_READ_TIMEOUT_MILLIS = 6000;

/** Reads the states that decide the stored transfers. The observer of `source` applies them. */
export async function resolveAttempts(
  state: WalletState,
  source: Channel,
  headSequence: bigint,
  signal: AbortSignal,
): Promise<void> {
  for (;;) {
    const sequences = state.attempts
      .list()
      .map(({ terms }) => terms.sequence)
      .filter((sequence) => sequence <= headSequence);
    if (sequences.length === 0) break;
    const from = sequences.reduce((lowest, sequence) => (sequence < lowest ? sequence : lowest));
    const limit = Math.min(sequences.length, MAX_PAGE_SIZE);
    const { entries } = await source.debits.getPage({ from, limit, signal });
    requireEvidence(entries.length > 0, `the zone omits state ${from}`);
  }
  await state.save();
}

/**
 * An exit subtracts every debit up to the latest state, so it must be able to file those whose calls ended
 * as `unknown`. A server's failure must not prevent that exit.
 */
export async function resolveAttemptsForExit(
  state: WalletState,
  source: Channel,
  signal: AbortSignal | undefined,
): Promise<void> {
  if (state.attempts.list().length === 0) return;
  try {
    await runWithDeadline({ signal }, EXIT_READ_TIMEOUT_MILLIS, (readSignal) =>
      resolveAttempts(state, source, state.sequence, readSignal),
    );
  } catch {
    // The next refresh continues.
  }
}
