import { type Address, address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField, type Codec, encodeVersioned, list } from '../encoding/codec.js';
import { hash, type Hex, publicKey } from '../encoding/primitives.js';
import { InputError, requireEqual } from '../errors.js';
import { AccountView, ClaimResult, DepositView, WithdrawalView } from '../protocol/api-types.js';
import type { DebitEvidence } from '../protocol/channel-types.js';
import { Claim, ExitView, type OrderClaim, Proof } from '../protocol/claims.js';
import type { SigningKey } from '../protocol/ed25519.js';
import type { LedgerHead } from '../protocol/ledger-types.js';
import { signDatedOrder } from '../protocol/signing.js';
import { type CallOptions, sleep } from './deadline.js';
import { BINARY_MEDIA_TYPE, hasErrorCode } from './http.js';
import type { Network } from './network.js';

/** This many claims of 64 receipts each fit in one request. */
const MAX_PROOFS_PER_REQUEST = 4;

/** Reads the ledger and submits claims. Only its heads are signed. */
export class Ledger {
  constructor(private readonly network: Network) {}

  /** Returns the newest block's verified header and summary. */
  getHead(options: CallOptions = {}): Promise<LedgerHead> {
    return this.network.fetchHead(options, this.network.ledger);
  }

  /** Returns the zones in which a new wallet can work: those that are not sealed. */
  async listOpenZones(options: CallOptions = {}): Promise<number[]> {
    const { zones } = (await this.network.fetchHead(options)).summary;
    return zones.flatMap(({ sealedAt }, zone) => (sealedAt === 0n ? [zone] : []));
  }

  async getAccountBalance(key: Hex, options: CallOptions = {}): Promise<bigint> {
    const path = `/v1/accounts/${checkField('key', publicKey, key)}`;
    return (await this.#findView(AccountView, path, options))?.balance ?? 0n;
  }

  async findExit(channel: Address, options: CallOptions = {}): Promise<ExitView | undefined> {
    return this.#findView(ExitView, `/v1/exits/${checkField('channel', address, channel)}`, options);
  }

  /** Returns whether a block includes the deposit with this `id`. */
  async hasDeposit(id: Hex, options: CallOptions = {}): Promise<boolean> {
    const path = `/v1/deposits/${checkField('id', hash, id)}`;
    return (await this.#findView(DepositView, path, options)) !== undefined;
  }

  /** Like `hasDeposit`, but waits while the deposit of `account` is queued, and may still execute or be lost. */
  async waitForDepositDecision(id: Hex, account: Hex, options: CallOptions = {}): Promise<boolean> {
    const path = `/v1/deposits/${checkField('id', hash, id)}?queued_by=${checkField('account', publicKey, account)}`;
    const cause = `the deposit ${id} is not in a ledger block yet`;
    const { isIncluded } = await pollLedger(this.network, options, cause, async (pollOptions) => {
      const view = await this.#findView(DepositView, path, pollOptions);
      return view?.includedAt !== 0n && { isIncluded: view !== undefined };
    });
    return isIncluded;
  }

  /** Returns whether the ledger has paid the withdrawal whose evidence is `debit`. */
  async isWithdrawalPaid(debit: DebitEvidence, options: CallOptions = {}): Promise<boolean> {
    const { sender, recipient } = debit.transfer.terms;
    if (parseAddress(recipient).zone !== LEDGER_ZONE) {
      throw new InputError(`the recipient ${recipient} is not a ledger account`, 'debit');
    }
    const path = `/v1/withdrawals/${parseAddress(sender).zone}/${debit.linkSequence}`;
    const isPaid = (await this.#findView(WithdrawalView, path, options))?.paid ?? false;
    if (isPaid) this.network.paidWithdrawals.add(debit);
    return isPaid;
  }

  /** Files the withdrawal of `debit`, as watchtowers also do, and resolves once the ledger has paid it. */
  async waitForWithdrawal(debit: DebitEvidence, options: CallOptions = {}): Promise<void> {
    await pollLedger(this.network, options, 'the withdrawal is not paid yet', async (pollOptions) => {
      if (await this.isWithdrawalPaid(debit, pollOptions)) return true;
      await this.#postProofs([{ type: 'withdrawal', debit }], pollOptions.signal);
      return false;
    });
  }

  /** Submits each of `proofs` until a block includes it or the ledger rejects it. Its queue is not durable. */
  async submitProofs(proofs: readonly Proof[], options: CallOptions = {}): Promise<void> {
    let undecided = [...proofs];
    await pollLedger(
      this.network,
      options,
      'the proofs are not in a ledger block yet',
      async ({ signal }) => {
        const remaining: Proof[] = [];
        while (undecided.length > 0)
          remaining.push(...(await this.#postProofs(undecided.splice(0, MAX_PROOFS_PER_REQUEST), signal)));
        undecided = remaining;
        return undecided.length === 0;
      },
    );
  }

  /** Submits an order until a block includes it, with a signature that nobody can replay after a rejection. */
  async submitOrder(
    key: SigningKey,
    orderId: Hex,
    buildClaim: (signature: Hex) => OrderClaim,
    options: CallOptions = {},
  ): Promise<void> {
    let claim: Claim | undefined;
    await pollLedger(this.network, options, 'the order is not in a ledger block yet', async (pollOptions) => {
      if (!claim) {
        const signedAt = (await this.getHead(pollOptions)).signedHeader.header.height;
        claim = {
          type: 'expiring',
          signedAt,
          claim: buildClaim(await signDatedOrder(key, orderId, signedAt)),
        };
      }
      const status = await this.#postClaim(claim, pollOptions.signal);
      if (status === 'expired') claim = undefined;
      return status === 'done';
    });
  }

  /** The ledger answers a rejection with an error, which this throws. */
  async #postClaim(claim: Claim, signal: AbortSignal | undefined) {
    const { status } = await this.network.ledger.fetchJson(ClaimResult, {
      path: '/v1/claims',
      headers: { 'content-type': 'application/json' },
      body: JSON.stringify(Claim.toJson(claim)),
      signal,
    });
    return status;
  }

  /** Returns those of `proofs` that the ledger has neither included nor rejected. */
  async #postProofs(proofs: readonly Proof[], signal: AbortSignal | undefined): Promise<Proof[]> {
    const results = await this.network.ledger.fetchBinary(list(ClaimResult), {
      path: '/v1/claims/batch',
      headers: { 'content-type': BINARY_MEDIA_TYPE },
      body: encodeVersioned(list(Proof), proofs),
      signal,
    });
    requireEqual('the number of claim results', results.length, proofs.length);
    return proofs.filter((_, index) => !['done', 'rejected'].includes(results[index]?.status ?? ''));
  }

  async #findView<T>(codec: Codec<T>, path: string, options: CallOptions): Promise<T | undefined> {
    try {
      return await this.network.runCall(options, (signal) =>
        this.network.ledger.fetchJson(codec, { path, signal }),
      );
    } catch (error) {
      if (hasErrorCode(error, 'not_found')) return undefined;
      throw error;
    }
  }
}

/** Calls `findValue` several times in each ledger block, until it has a value. `cause` explains a timeout. */
export function pollLedger<T>(
  network: Network,
  options: CallOptions,
  cause: string,
  findValue: (options: CallOptions) => Promise<T | false | undefined>,
): Promise<T> {
  return network.runCall(options, async (signal) => {
    for (;;) {
      const value = await findValue({ ...options, signal });
      if (value) return value;
      await sleep(Math.max(network.genesis.blockIntervalMillis / 5, 20), signal, cause);
    }
  });
}
