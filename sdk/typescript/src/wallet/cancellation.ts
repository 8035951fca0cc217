import { ApiError, isTransient } from '../client/http.js';
import { formatAddress, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId } from '../protocol/grant-rules.js';
import type { GrantChain } from '../protocol/grant-types.js';
import { hashInitialState } from '../protocol/hashes.js';
import { buildTransfer, signTransfer } from '../protocol/signing.js';
import { type BatchContext, submitBatch } from './submit-batch.js';
import type { WalletState } from './wallet-state.js';

/** No zone can sign a transfer with these totals, so it is a cancellation (docs/protocol.md). */
const CANCELLATION_TOTALS = { debitTotal: 0n, creditTotal: 0n, depositTotal: 0n };

/**
 * Asks the zone to decide the stored transfers and those of a lost store now, rather than at their expiry.
 * Returns false if the state chain has grown meanwhile, so that the caller must read it and ask again.
 */
export async function cancelEarlierTransfers(
  state: WalletState,
  { key, grants }: { key: SigningKey; grants?: GrantChain },
  context: BatchContext,
  expiresAt = state.attempts.getMaxExpiry(),
): Promise<boolean> {
  const { networkId, address: sender, attempts } = state;
  const unsigned = buildTransfer(
    {
      networkId,
      sender,
      recipient: formatAddress(LEDGER_ZONE, parseAddress(sender).publicKey),
      amount: 1n,
      sequence: state.sequence + 1n,
      priorStateHash:
        state.evidence.state?.state.debit.transfer.terms.nextStateHash ?? hashInitialState(networkId, sender),
      expiresAt,
      reference: '',
      ...(grants && { grantId: computeGrantId(grants.grant.terms) }),
    },
    CANCELLATION_TOTALS,
  );
  const submission = await signTransfer(key, unsigned, grants);
  for (let retryIndex = 0; ; retryIndex++) {
    try {
      for await (const [decision] of submitBatch([submission], context)) {
        if (decision?.type === 'refused' && decision.refusal.reason === 'expired')
          attempts.abandonCancelled(unsigned.terms);
        return decision?.type !== 'conflict';
      }
    } catch (error) {
      if (!isTransient(error) && !(error instanceof ApiError && !error.body.outcomeKnown)) throw error;
      await context.replicas.backOff(retryIndex, error, context.signal);
    }
  }
}
