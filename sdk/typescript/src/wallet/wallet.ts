import { Channel } from '../client/channel.js';
import type { CallOptions } from '../client/deadline.js';
import type { Credit } from '../client/entries.js';
import { Ledger } from '../client/ledger.js';
import type { Network } from '../client/network.js';
import { type Address, address, formatAddress, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { createStringCodec, type Hex, positiveU64, utf8Encoder } from '../encoding/primitives.js';
import { describeValue, InputError, TimeoutError } from '../errors.js';
import { type Invoice, parseInvoice, signInvoice } from '../merchant/invoice.js';
import { type Receipt, referenceText } from '../protocol/channel-types.js';
import type { SigningKey } from '../protocol/ed25519.js';
import { hashBytes } from '../protocol/messages.js';
import {
  computeDepositId,
  type Delegation,
  generateRandomHex,
  signDelegation,
  signDeposit,
} from '../protocol/signing.js';
import { PaymentQueue } from './payment-queue.js';
import type { PaymentConstraints, PaymentResult, PaymentTerms } from './payment.js';
import { formatRefundReference, REFUND_PREFIX, DebitIndex } from './debit-index.js';
import type { WalletStore } from './store.js';
import { WalletState } from './wallet-state.js';

const HOUR_MILLIS = 3_600_000;
/** What `refund:ID:` leaves of a reference's 128 bytes. */
const refundKeyText = createStringCodec(56);

export interface WalletOptions {
  readonly key: SigningKey;
  readonly zone: number;
  readonly store: WalletStore;
}

export interface WithdrawalParams {
  /** In minor units. */
  readonly amount: bigint;
  /** The idempotency key: a recipient is paid once per reference. Default: a random one. */
  readonly reference?: string;
}

export interface PaymentParams extends WithdrawalParams {
  readonly recipient: Address;
}

export interface DepositParams {
  readonly amount: bigint;
  /** The idempotency key: one account deposits an amount once per reference. */
  readonly reference: string;
  /** The key of the ledger account to take the money from. Default: the wallet's. */
  readonly from?: SigningKey;
}

export interface InvoiceParams {
  readonly amount: bigint;
  /** Unique to this invoice, such as the order number. */
  readonly reference: string;
  readonly description?: string;
  /** Default: one hour. */
  readonly expiresInMillis?: number;
}

export interface RefundParams {
  /** The receipt of the payment that this wallet received. */
  readonly receipt: Receipt;
  /** Default: the whole payment. */
  readonly amount?: bigint;
  /** Names a partial refund, such as the returned item. One key refunds once. Required with `amount`. */
  readonly key?: string;
}

/** A channel with its key. Its methods may be called concurrently. */
export class Wallet extends Channel {
  /** The ledger account of the wallet's key, to which `withdraw` pays. */
  readonly ledgerAccount: Address;
  readonly #key: SigningKey;
  readonly #store: WalletStore;
  readonly #index = new DebitIndex(this.debits);
  readonly #queue: PaymentQueue;

  private constructor(network: Network, { key, store }: WalletOptions, state: WalletState) {
    super(network, { address: state.address, key });
    this.ledgerAccount = formatAddress(LEDGER_ZONE, key.publicKey);
    this.#key = key;
    this.#store = store;
    this.#queue = new PaymentQueue(network, this, key, state, this.#index);
  }

  /** Applications call `Nereid.openWallet`. */
  static async open(network: Network, options: WalletOptions): Promise<Wallet> {
    try {
      const state = new WalletState(
        options.store,
        network.verifier.networkId,
        formatAddress(options.zone, options.key.publicKey),
      );
      await state.load();
      return new Wallet(network, options, state);
    } catch (error) {
      await options.store.close?.();
      throw error;
    }
  }

  /** Pays, and waits for the verified receipt. If it throws, this call moved no money. */
  async pay(
    { recipient, amount, reference }: PaymentParams,
    options: CallOptions = {},
  ): Promise<PaymentResult> {
    const terms = {
      recipient,
      amount,
      reference: reference === undefined ? generateRandomHex(16) : checkReference(reference),
    };
    return this.#enqueuePayment(terms, { isNewReference: reference === undefined }, options);
  }

  /** Verifies an invoice and pays it, once. Show the payer `Nereid.parseInvoice` first. */
  async payInvoice(uri: string, options: CallOptions = {}): Promise<PaymentResult> {
    const { merchant, amount, reference, expiresAt } = await parseInvoice(
      uri,
      this.network.verifier.networkId,
    );
    return this.#enqueuePayment(
      { recipient: merchant, amount, reference: checkReference(reference) },
      { expiresAt },
      options,
    );
  }

  /** Moves money to `ledgerAccount`. On success the status is `withdrawal`. */
  withdraw(params: WithdrawalParams, options: CallOptions = {}): Promise<PaymentResult> {
    return this.pay({ ...params, recipient: this.ledgerAccount }, options);
  }

  /** Returns all or part of a payment to its payer. A payment's refunds never exceed it. */
  async refund({ receipt, amount, key }: RefundParams, options: CallOptions = {}): Promise<PaymentResult> {
    // A default key would make a second partial refund of the same amount a silent duplicate.
    key ??= amount === undefined ? 'full' : '';
    if (checkField('key', refundKeyText, key) === '')
      throw new InputError('a refund with an amount needs a non-empty key', 'key');
    const id = await this.network.verifier.verifyReceipt(receipt);
    const payment = receipt.debit.transfer.terms;
    if (payment.recipient !== this.address) {
      throw new InputError(`the payment went to ${payment.recipient}, not to ${this.address}`, 'receipt');
    }
    const terms = {
      recipient: payment.sender,
      amount: amount ?? payment.amount,
      reference: formatRefundReference(id, key),
    };
    return this.network.runCall(options, async (signal) => {
      // The first scan can be long, so it runs outside the queue and blocks no other payment.
      await this.#index.prefetch(signal);
      return this.#enqueuePayment(
        terms,
        { refundOf: { id, amount: payment.amount } },
        { ...options, signal },
      );
    });
  }

  /**
   * Moves money from a ledger account to the channel, and returns the verified credit. After a
   * `TimeoutError`, call again with the same parameters.
   */
  async deposit(
    { amount, reference, from = this.#key }: DepositParams,
    options: CallOptions = {},
  ): Promise<Credit> {
    const order = {
      networkId: this.network.verifier.networkId,
      account: from.publicKey,
      recipient: this.address,
      amount: checkField('amount', positiveU64, amount),
      nonce: hashBytes(utf8Encoder.encode(checkReference(reference))),
    };
    const id = computeDepositId(order);
    const claim = await signDeposit(from, order);
    return this.network.runCall(options, async (signal) => {
      const callOptions = { ...options, signal };
      const { creditSequence } = await this.getView(callOptions);
      const wasIncluded = await new Ledger(this.network).submitDeposit(claim, callOptions);
      for await (const credit of this.credits.stream({
        from: wasIncluded ? 1n : creditSequence + 1n,
        signal,
      })) {
        if (credit.id === id) return credit;
      }
      throw new TimeoutError(`deposit ${id} is on the ledger, but the zone has not credited it yet`);
    });
  }

  /** Signs a payment request. It makes no network request. */
  async createInvoice({
    amount,
    reference,
    description = '',
    expiresInMillis = HOUR_MILLIS,
  }: InvoiceParams): Promise<Invoice> {
    return signInvoice(this.#key, {
      networkId: this.network.verifier.networkId,
      merchant: this.address,
      amount,
      reference: checkReference(reference),
      expiresAt: computeExpiry(expiresInMillis),
      description,
    });
  }

  /** Lets the public key `delegate` read this channel. It cannot be revoked before it expires. */
  async createDelegation({
    delegate,
    expiresInMillis,
  }: {
    delegate: Hex;
    expiresInMillis: number;
  }): Promise<Delegation> {
    const { networkId } = this.network.verifier;
    return signDelegation(this.#key, {
      networkId,
      channel: this.address,
      delegate,
      expiresAt: computeExpiry(expiresInMillis),
    });
  }

  /** Ends the payments in progress as `pending` or `unknown`, saves the state and closes the store. */
  async close(): Promise<void> {
    try {
      await this.#queue.close();
    } finally {
      await this.#store.close?.();
    }
  }

  #enqueuePayment(
    terms: PaymentTerms,
    constraints: PaymentConstraints,
    options: CallOptions,
  ): Promise<PaymentResult> {
    checkField('amount', positiveU64, terms.amount);
    const { address: recipient, zone } = parseAddress(checkField('recipient', address, terms.recipient));
    if (recipient === this.address) throw new InputError(`${recipient} is this wallet`, 'recipient');
    if (zone !== LEDGER_ZONE && zone >= this.network.genesis.zones.length) {
      throw new InputError(`zone ${zone} of ${recipient} does not exist`, 'recipient');
    }
    return this.#queue.enqueuePayment({ ...terms, recipient }, constraints, options);
  }
}

function checkReference(reference: string): string {
  if (checkField('reference', referenceText, reference) === '' || reference.startsWith(REFUND_PREFIX)) {
    throw new InputError(
      `${describeValue(reference)} is empty or starts with the reserved "${REFUND_PREFIX}"`,
      'reference',
    );
  }
  return reference;
}

function computeExpiry(expiresInMillis: number): bigint {
  if (!Number.isSafeInteger(expiresInMillis) || expiresInMillis <= 0) {
    throw new InputError(
      `expected a positive integer, got ${describeValue(expiresInMillis)}`,
      'expiresInMillis',
    );
  }
  return BigInt(Date.now() + expiresInMillis);
}
