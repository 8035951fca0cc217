import { Ledger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { mapConcurrently } from '../concurrency.js';
import type { WalletState } from './wallet-state.js';

/** A balance must not wait for a silent ledger. */
const CHECK_TIMEOUT_MILLIS = 2000;
const MAX_CONCURRENT_CHECKS = 6;

/** Removes the withdrawals that the ledger has paid from the store. It never fails: the others stay. */
export async function checkUnpaidWithdrawals(
  network: Network,
  state: WalletState,
  signal: AbortSignal | undefined,
): Promise<void> {
  const withdrawals = state.listPendingRecords().filter(({ status }) => status === 'withdrawal');
  if (withdrawals.length === 0) return;
  const ledger = new Ledger(network);
  const checks = network.runCall({ signal, timeoutMillis: CHECK_TIMEOUT_MILLIS }, (readSignal) =>
    mapConcurrently(
      withdrawals,
      (record) => ledger.isWithdrawalPaid(record.state.debit, { signal: readSignal }),
      MAX_CONCURRENT_CHECKS,
    ),
  );
  await checks.catch(() => undefined);
  await state.save().catch(() => undefined);
}
