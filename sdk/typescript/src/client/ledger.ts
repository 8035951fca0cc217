import { parseAddress } from '../encoding/address.js';
import { checkField, decodeVersioned, encodeVersioned, list, union } from '../encoding/codec.js';
import { type Hex, publicKey } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { AccountView, ClaimResult, WithdrawalView } from '../protocol/api-types.js';
import type { DebitEvidence } from '../protocol/channel-types.js';
import { DepositClaim, LedgerHead } from '../protocol/ledger-types.js';
import { type CallOptions, sleep } from './deadline.js';
import type { Network } from './network.js';
import { ApiError, BINARY_MEDIA_TYPE, hasErrorCode } from './node-group.js';

/** A deposit is variant 1 of `Claim`, and the only one that the SDK submits. */
const Claims = list(union('type', { deposit: DepositClaim }));

/** Reads the ledger and submits deposits. Only its heads are signed. */
export class Ledger {
  constructor(private readonly network: Network) {}

  /** Returns the newest block's verified header and summary. */
  async getHead(options: CallOptions = {}): Promise<LedgerHead> {
    const head = await this.network.runCall(options, (signal) =>
      this.network.ledger.fetchJson(LedgerHead, { path: '/v1/ledger/head', signal }),
    );
    await this.network.verifier.verifyLedgerHead(head);
    return head;
  }

  async getAccountBalance(key: Hex, options: CallOptions = {}): Promise<bigint> {
    const path = `/v1/accounts/${checkField('key', publicKey, key)}`;
    const view = await this.network.runCall(options, (signal) =>
      this.network.ledger.fetchJson(AccountView, { path, signal }),
    );
    return view.balance;
  }

  /** Resolves once the ledger has paid the withdrawal whose evidence is `debit`. */
  async waitForWithdrawal(debit: DebitEvidence, options: CallOptions = {}): Promise<void> {
    const { sender, recipient } = debit.transfer.terms;
    if (parseAddress(recipient).zone < this.network.genesis.zones.length) {
      throw new InputError(`the recipient ${recipient} is not a ledger account`, 'debit');
    }
    const path = `/v1/withdrawals/${parseAddress(sender).zone}/${debit.linkSequence}`;
    await this.network.runCall(options, async (signal) => {
      for (;;) {
        try {
          if ((await this.network.ledger.fetchJson(WithdrawalView, { path, signal })).paid) return;
        } catch (error) {
          if (!hasErrorCode(error, 'not_found')) throw error;
        }
        await this.#waitForNextPoll(signal, 'the withdrawal is not paid yet');
      }
    });
  }

  /**
   * Submits a deposit until a block includes it, since the ledger's queue is not durable.
   * Returns whether an earlier submission was already included.
   */
  submitDeposit(claim: DepositClaim, options: CallOptions = {}): Promise<boolean> {
    const body = encodeVersioned(Claims, [{ type: 'deposit', ...claim }]);
    const request = { path: '/v1/claims/batch', headers: { 'content-type': BINARY_MEDIA_TYPE }, body };
    return this.network.runCall(options, async (signal) => {
      for (let wasQueued = false; ;) {
        const [result] = decodeVersioned(
          list(ClaimResult),
          await this.network.ledger.fetchBytes({ ...request, signal }),
        );
        if (result?.status === 'done') return !wasQueued;
        if (result?.status === 'rejected') {
          throw new ApiError({
            code: 'claim_rejected',
            message: result.message,
            outcomeKnown: true,
            retryAfterMillis: 0,
          });
        }
        wasQueued ||= result?.status === 'queued';
        await this.#waitForNextPoll(signal, 'the deposit is not in a ledger block yet');
      }
    });
  }

  #waitForNextPoll(signal: AbortSignal, cause: string): Promise<void> {
    return sleep(Math.max(this.network.genesis.blockIntervalMillis / 10, 20), signal, cause);
  }
}
