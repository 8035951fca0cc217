import { type Address, address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField, type Codec } from '../encoding/codec.js';
import { hash, type Hex, publicKey } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { AccountView, ClaimResult, DepositView, WithdrawalView } from '../protocol/api-types.js';
import type { DebitEvidence } from '../protocol/channel-types.js';
import { Claim, ExitView, type OrderClaim } from '../protocol/claims.js';
import type { SigningKey } from '../protocol/ed25519.js';
import type { LedgerHead } from '../protocol/ledger-types.js';
import { signDatedOrder } from '../protocol/signing.js';
import { type CallOptions, sleep } from './deadline.js';
import { hasErrorCode } from './http.js';
import type { Network } from './network.js';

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

  /** Resolves once the ledger has paid the withdrawal whose evidence is `debit`. */
  async waitForWithdrawal(debit: DebitEvidence, options: CallOptions = {}): Promise<void> {
    const { sender, recipient } = debit.transfer.terms;
    if (parseAddress(recipient).zone !== LEDGER_ZONE) {
      throw new InputError(`the recipient ${recipient} is not a ledger account`, 'debit');
    }
    const path = `/v1/withdrawals/${parseAddress(sender).zone}/${debit.linkSequence}`;
    await pollLedger(
      this.network,
      options,
      'the withdrawal is not paid yet',
      async (callOptions) => (await this.#findView(WithdrawalView, path, callOptions))?.paid,
    );
  }

  /** Submits `claim` until a block includes it, since the ledger's queue is not durable. */
  async submitClaim(claim: Claim, options: CallOptions = {}): Promise<void> {
    await pollLedger(
      this.network,
      options,
      `the ${claim.type} is not in a ledger block yet`,
      async ({ signal }) => (await this.#postClaim(claim, signal)) === 'done',
    );
  }

  /** Like `submitClaim`, with a signature of `key` that nobody can replay after a rejection. */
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
