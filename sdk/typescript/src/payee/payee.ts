import { verifyWhenConfirmed } from '../client/confirmation.js';
import { type CallOptions, waitUnlessAborted } from '../client/deadline.js';
import type { Network } from '../client/network.js';
import { type Address, address, parseAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { type Hex, positiveU64 } from '../encoding/primitives.js';
import { InputError, NereidError, requireEvidence, ZoneSealedError } from '../errors.js';
import { GrantEvidence } from '../protocol/channel-types.js';
import type { GrantStatusView } from '../protocol/draw-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { computeGrantId, computePaymentLimit } from '../protocol/grant-rules.js';
import type { GrantTerms } from '../protocol/grant-types.js';
import type { PaymentResult, PaymentStatus } from '../wallet/payment.js';
import { checkReference } from '../wallet/references.js';
import { revokeGrant } from '../wallet/revocation.js';
import type { WalletState } from '../wallet/wallet-state.js';
import { DrawCall } from './draw-call.js';
import { DrawClient } from './draw-client.js';

const MAX_CALL_COUNT = 8192;

export interface DrawParams {
  /** What the payer's `createMandate` or `placeHold` returned. */
  readonly grant: GrantEvidence;
  /** In minor units. */
  readonly amount: bigint;
  /** The idempotency key: the payer's channel pays the recipient once for it, whoever signs. */
  readonly reference: string;
}

export interface GrantStatus extends GrantStatusView {
  readonly id: Hex;
  /** The most that the grant allows one draw now. A mandate's payer may have less, and its device may allow less. */
  readonly available: bigint;
}

export interface PayeeParts {
  readonly network: Network;
  readonly key: SigningKey;
  readonly state: WalletState;
  readonly runCall: <T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>) => Promise<T>;
}

/** The draws in progress. A payer's draws compete for one sequence, so each waits for the earlier ones. */
interface OpenCalls {
  readonly lastByPayer: Map<Address, Promise<unknown>>;
  count: number;
}

/** Draws payments from other channels, under the mandates and holds that name a wallet's key and channel. */
export class Payee {
  readonly #parts: PayeeParts;
  readonly #recipient: Address;
  readonly #calls: OpenCalls;

  /** Applications use `Wallet.payee`. */
  constructor(
    parts: PayeeParts,
    recipient = parts.state.address,
    calls: OpenCalls = { lastByPayer: new Map(), count: 0 },
  ) {
    this.#parts = parts;
    this.#recipient = recipient;
    this.#calls = calls;
  }

  /** Returns the payee that draws for the channel `recipient`, in place of the wallet's own. */
  withRecipient(recipient: Address): Payee {
    return new Payee(
      this.#parts,
      parseAddress(checkField('recipient', address, recipient)).address,
      this.#calls,
    );
  }

  /**
   * Verifies that the payer's zone has logged the grant, and that a hold can be captured whole and at once. The
   * caller checks its kind and expiry, `available`, and that no other order has its `id`.
   */
  async verifyGrant(grant: GrantEvidence, options: CallOptions = {}): Promise<GrantStatus> {
    const { kind, limits, startsAt } = this.#checkGrant(grant);
    const { time } = grant.inclusion.block.header;
    requireEvidence(
      kind !== 'hold' || (limits.paymentLimit === limits.periodLimit && startsAt <= time),
      `the hold of ${limits.periodLimit} has payment_limit ${limits.paymentLimit} and starts_at ${startsAt}, expected its total and at most ${time}`,
    );
    return this.#parts.runCall(options, async (signal) => {
      await verifyWhenConfirmed(() => this.#parts.network.verifier.verifyGrant(grant), signal);
      return this.getGrantStatus(grant, { ...options, signal });
    });
  }

  /** Returns the zone's signed answer to whether the grant can still pay, and how much. */
  async getGrantStatus(grant: GrantEvidence, options: CallOptions = {}): Promise<GrantStatus> {
    const terms = this.#checkGrant(grant);
    const view = await this.#parts
      .runCall(options, (signal) => this.#createClient(grant).readStatus(signal))
      .catch((error: unknown): GrantStatusView => {
        if (!(error instanceof ZoneSealedError)) throw error;
        return { state: 'zone_sealed', periodStart: 0n, spent: 0n, remainder: 0n, blockTime: 0n };
      });
    const limit = view.blockTime < terms.startsAt ? 0n : computePaymentLimit(grant.grants);
    return { ...view, id: computeGrantId(terms), available: limit < view.remainder ? limit : view.remainder };
  }

  /** Draws under a mandate, and waits for the verified receipt. If it throws, this call moved no money. */
  charge(params: DrawParams, options: CallOptions = {}): Promise<PaymentResult> {
    return this.#drawPayment('mandate', params, options);
  }

  /** Like `charge`, for a part of a hold. A payer who can guess `reference` can pay less under it first. */
  capture(params: DrawParams, options: CallOptions = {}): Promise<PaymentResult> {
    return this.#drawPayment('hold', params, options);
  }

  /** Finds out whether the payer has paid `reference`, also after the grant's end. It draws nothing. */
  async getCharge(params: Omit<DrawParams, 'amount'>, options: CallOptions = {}): Promise<PaymentStatus> {
    const { channel } = this.#checkGrant(params.grant);
    const reference = checkReference(params.reference);
    return this.#parts.runCall(options, async (signal) => {
      // A call in progress may still draw it. After a timeout, the lookup reports `unknown`.
      await this.#waitForCalls(channel, signal).catch(() => undefined);
      return this.#createCall({ ...params, reference, amount: 1n }, signal).findPayment();
    });
  }

  /** Resolves once the mandate can never pay again. */
  endMandate(grant: GrantEvidence, options: CallOptions = {}): Promise<void> {
    return this.#endGrant('mandate', grant, options);
  }

  /** Releases what the hold still reserves, after this wallet's earlier captures. */
  voidHold(grant: GrantEvidence, options: CallOptions = {}): Promise<void> {
    return this.#endGrant('hold', grant, options);
  }

  async #drawPayment(
    kind: GrantTerms['kind'],
    params: DrawParams,
    options: CallOptions,
  ): Promise<PaymentResult> {
    const { channel: payer } = this.#checkGrant(params.grant, kind);
    checkField('amount', positiveU64, params.amount);
    const reference = checkReference(params.reference);
    if (this.#calls.count >= MAX_CALL_COUNT)
      throw new NereidError(`${MAX_CALL_COUNT} draws are already in progress`);
    return this.#parts.runCall(options, async (signal) => {
      const call = this.#createCall({ ...params, reference }, signal);
      const turn = this.#calls.lastByPayer.get(payer) ?? Promise.resolve();
      const result = call.drawPayment(turn);
      const end = Promise.allSettled([turn, result]).then(() => {
        if (this.#calls.lastByPayer.get(payer) === end) this.#calls.lastByPayer.delete(payer);
      });
      this.#calls.lastByPayer.set(payer, end);
      this.#calls.count++;
      try {
        return await call.waitForFinality(await result);
      } finally {
        this.#calls.count--;
      }
    });
  }

  async #endGrant(kind: GrantTerms['kind'], grant: GrantEvidence, options: CallOptions): Promise<void> {
    const terms = this.#checkGrant(grant, kind);
    await this.#parts.runCall(options, async (signal) => {
      await this.#waitForCalls(terms.channel, signal);
      await revokeGrant(this.#parts.network, this.#parts.key, terms, signal);
    });
  }

  #waitForCalls(payer: Address, signal: AbortSignal): Promise<unknown> {
    return waitUnlessAborted(this.#calls.lastByPayer.get(payer) ?? Promise.resolve(), signal);
  }

  #createClient({ grants }: GrantEvidence): DrawClient {
    return new DrawClient(this.#parts.network, this.#parts.key, grants);
  }

  #createCall({ grant, amount, reference }: DrawParams, signal: AbortSignal): DrawCall {
    const { network, key, state } = this.#parts;
    const parts = { client: this.#createClient(grant), key, state, currency: network.genesis.currency };
    return new DrawCall(parts, { recipient: this.#recipient, amount, reference }, signal);
  }

  #checkGrant(grant: GrantEvidence, expectedKind?: GrantTerms['kind']): GrantTerms {
    const { terms } = checkField('grant', GrantEvidence, grant).grants.grant;
    const { key, state } = this.#parts;
    if (terms.kind === 'device' || terms.kind !== (expectedKind ?? terms.kind))
      throw new InputError(
        `it is a ${terms.kind}, expected a ${expectedKind ?? 'mandate or a hold'}`,
        'grant',
      );
    if (terms.grantee !== key.publicKey || terms.networkId !== state.networkId) {
      throw new InputError(
        `it is for key ${terms.grantee} of network ${terms.networkId}, expected key ${key.publicKey} of network ${state.networkId}`,
        'grant',
      );
    }
    // A payer could otherwise authorize this key to pay another channel of the payer's own.
    if (terms.recipient !== this.#recipient)
      throw new InputError(`it pays ${terms.recipient}, expected ${this.#recipient}`, 'grant');
    return terms;
  }
}
