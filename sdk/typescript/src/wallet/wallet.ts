import { Channel, computeBalance, mergeTotals } from '../client/channel.js';
import { verifyWhenConfirmed } from '../client/confirmation.js';
import { type CallOptions, ignoreTimeout } from '../client/deadline.js';
import type { Network } from '../client/network.js';
import { type Address, address, formatAddress, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField } from '../encoding/codec.js';
import { createStringCodec, type Hex, positiveU64 } from '../encoding/primitives.js';
import { describeValue, InputError, NereidError, ZoneSealedError } from '../errors.js';
import { getInvoiceState, type InvoiceState } from '../merchant/invoice-state.js';
import { type Invoice, parseInvoice, signInvoice } from '../merchant/invoice.js';
import { Payee } from '../payee/payee.js';
import { type GrantEvidence, type Receipt, referenceText } from '../protocol/channel-types.js';
import type { ExitView } from '../protocol/claims.js';
import { canSign, type SigningKey, unusedKeys } from '../protocol/ed25519.js';
import { type ActiveGrant, GrantTerms } from '../protocol/grant-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import { type Delegation, generateRandomHex, signDelegation } from '../protocol/signing.js';
import { createSplit, type SplitPart } from '../protocol/split.js';
import { resolveAttemptsForExit } from './attempt-resolution.js';
import { fetchMissingCredits } from './credit-fetcher.js';
import { depositOnce, type DepositParams, type DepositResult } from './deposit.js';
import { addDevice, type DeviceAuthorization, revokeDevice, verifyAuthorization } from './devices.js';
import { formatEvidenceFile, importEvidenceFile } from './evidence-file.js';
import { ChannelExit } from './exit.js';
import { cancelEarlierTransfers } from './cancellation.js';
import {
  type DeviceParams,
  draftHold,
  draftMandate,
  type HoldParams,
  type MandateParams,
} from './grant-drafts.js';
import { issueGrant, type IssuerParts } from './grant-issuer.js';
import { KeyChannels } from './key-channels.js';
import { OtherChannels } from './other-channels.js';
import type { PaymentRequest } from './payment-call.js';
import { PaymentLookup } from './payment-lookup.js';
import { PaymentQueue } from './payment-queue.js';
import type { PaymentResult, PaymentStatus, UnresolvedPayment } from './payment.js';
import {
  canonicalizeReference,
  checkKeyText,
  checkReference,
  formatPaymentKey,
  formatRefundReference,
  type PaymentKey,
} from './references.js';
import { revokeGrant, submitRevocation } from './revocation.js';
import type { WalletStore } from './store.js';
import { WalletState } from './wallet-state.js';
import { checkUnpaidWithdrawals } from './withdrawals.js';

const HOUR_MILLIS = 3_600_000;
const EXIT_CHECK_MILLIS = 2000;
/** What `refund:ID:` leaves of a reference's 128 bytes. */
const refundKeyText = createStringCodec(56);

export interface WalletOptions {
  readonly key: SigningKey;
  /** Default: the key's home zone. */
  readonly zone?: number;
  readonly store: WalletStore;
  /** Opens the owner's channel with a device's `key`. Such a wallet pays, refunds, withdraws, reads and exports evidence. */
  readonly device?: DeviceAuthorization;
}

export interface WithdrawalParams {
  /** In minor units. */
  readonly amount: bigint;
  /** The idempotency key: a recipient is paid once per reference. Default: a random one. */
  readonly reference?: string;
}

export interface PaymentParams extends WithdrawalParams {
  readonly recipient: Address;
  /** The parts of `amount` that go to up to 15 other recipients. All are paid, or none. */
  readonly shares?: readonly SplitPart[];
}

export interface InvoiceParams {
  readonly amount: bigint;
  /** Unique to this invoice, such as the order number. */
  readonly reference: string;
  readonly description?: string;
  /** The parts of `amount` that go to up to 15 other recipients, such as a platform's fee. */
  readonly shares?: readonly SplitPart[];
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

/** A channel with its key. Its methods may be called concurrently. docs/payments.md has their rules. */
export class Wallet extends Channel {
  readonly zone: number;
  /** The ledger account of the wallet's key, to which `withdraw` and `exit` pay. */
  readonly ledgerAccount: Address;
  /** Charges the mandates and captures the holds that name this wallet's key. */
  readonly payee: Payee;
  readonly #key: SigningKey;
  readonly #issuer: IssuerParts;
  readonly #state: WalletState;
  readonly #keyChannels: KeyChannels;
  readonly #lookup: PaymentLookup;
  readonly #queue: PaymentQueue;
  readonly #exit: ChannelExit;
  readonly #closeController: AbortController;

  private constructor(network: Network, key: SigningKey, state: WalletState, device?: DeviceAuthorization) {
    const delegation = device?.delegation;
    const closeController = new AbortController();
    super(network, { address: state.address, key, delegation, closeSignal: closeController.signal }, state);
    this.#closeController = closeController;
    this.zone = parseAddress(state.address).zone;
    this.ledgerAccount = formatAddress(LEDGER_ZONE, parseAddress(state.address).publicKey);
    this.#key = key;
    this.#state = state;
    this.#keyChannels = new KeyChannels(network, key, delegation);
    this.#lookup = new PaymentLookup(
      this,
      state,
      this.#keyChannels,
      new OtherChannels(network, state, this.#keyChannels),
      (expiresAt, signal) =>
        cancelEarlierTransfers(
          state,
          { key, grants: device && { grant: device.grant } },
          { replicas: network.getZone(this.zone).replicas, verifier: network.answerVerifier, signal },
          expiresAt,
        ),
    );
    const parts = { network, channel: this, key, state, keyChannels: this.#keyChannels };
    this.#queue = new PaymentQueue({
      ...parts,
      lookup: this.#lookup,
      grants: device && { grant: device.grant },
    });
    this.#exit = new ChannelExit(parts);
    this.#issuer = { ...parts, device: device?.grant, lookup: this.#lookup, lastCall: Promise.resolve() };
    this.payee = new Payee({ ...parts, runCall: (options, run) => this.runCall(options, run) });
  }

  /** Applications call `Nereid.openWallet`. */
  static async open(
    network: Network,
    { key, zone = key.homeZone, store, device }: WalletOptions,
    earlierZones?: readonly number[],
  ): Promise<Wallet> {
    try {
      if (device) {
        await verifyAuthorization(device, network.verifier.networkId, key.publicKey);
        zone = parseAddress(device.grant.terms.channel).zone;
        earlierZones = [];
      }
      if (zone === undefined) throw new InputError('it is missing, and the key has no home zone', 'zone');
      const state = new WalletState(
        store,
        network.verifier.networkId,
        device?.grant.terms.channel ?? formatAddress(zone, key.publicKey),
        network,
      );
      await state.load();
      if (state.keysHead) await network.answerVerifier.verifyLedgerHead(state.keysHead);

      // A stored head proves an added zone, so that its wallet opens offline with an old `client.json`.
      if (!state.keysHead?.summary.zones[zone]) await network.topology.requireZone(zone, 'zone', undefined);
      // A new key has no other channel, and one with a home zone has none that predates the first-payment flag.
      if (unusedKeys.delete(key) || key.homeZone !== undefined) earlierZones ??= [];
      // The home channel pays without a flag, and may be funded at any time, so no search rules it out.
      if (!device && key.homeZone !== undefined && key.homeZone !== zone && state.sequence === 0n)
        earlierZones = [...(earlierZones ?? []), key.homeZone];
      await (earlierZones ? state.addEarlierZones(earlierZones) : state.save());
      return new Wallet(network, key, state, device);
    } catch (error) {
      await store.close?.();
      throw error;
    }
  }

  /** Fills the store of a wallet from `open`. Applications call `Nereid.restoreWallet`. */
  static async restore(wallet: Wallet, options: CallOptions): Promise<void> {
    await wallet.network.runCall(options, (signal) =>
      Promise.all([
        wallet.#exit.refreshEvidence({ ...options, signal }),
        wallet.#lookup.recordRestore(signal),
        ignoreTimeout(wallet.#exit.findExit({ signal, timeoutMillis: EXIT_CHECK_MILLIS })),
      ]),
    );
  }

  /** Pays, and waits for the verified receipt. If it throws, this call moved no money. */
  async pay(
    { recipient, amount, reference, shares }: PaymentParams,
    options: CallOptions = {},
  ): Promise<PaymentResult> {
    const canonical = reference === undefined ? generateRandomHex(16) : checkReference(reference);
    return this.#enqueuePayment(
      { recipient, amount, reference: canonical, givenReference: reference },
      options,
      shares,
    );
  }

  /** Verifies an invoice and pays it, once. Show the payer `Nereid.parseInvoice` first. */
  async payInvoice(uri: string, options: CallOptions = {}): Promise<PaymentResult> {
    const { merchant, amount, reference, expiresAt, shares } = await parseInvoice(uri, this.#state.networkId);
    checkReference(reference);
    return this.#enqueuePayment(
      { recipient: merchant, amount, reference, givenReference: reference, expiresAt },
      options,
      shares,
    );
  }

  /** Moves money to `ledgerAccount`. On success the status is `withdrawal`. */
  withdraw(params: WithdrawalParams, options: CallOptions = {}): Promise<PaymentResult> {
    // Keeps the store small if the caller never waits for a payout.
    void checkUnpaidWithdrawals(this.network, this.#state, options.signal);
    return this.pay({ ...params, recipient: this.ledgerAccount }, options);
  }

  /** Returns all or part of a payment to its payer. A payment's refunds never exceed it. */
  async refund({ receipt, amount, key }: RefundParams, options: CallOptions = {}): Promise<PaymentResult> {
    // A default key would make a second partial refund of the same amount a silent duplicate.
    key ??= amount === undefined ? 'full' : '';
    if (key === '') throw new InputError('a refund with an amount needs a non-empty key', 'key');
    const canonicalKey = checkKeyText('key', refundKeyText, key);
    return this.runCall(options, async (signal) => {
      // After a timeout, the aborted signal makes the queue return a status without signing anything.
      await ignoreTimeout(verifyWhenConfirmed(() => this.network.verifier.verifyReceipt(receipt), signal));
      const payment = receipt.debit.transfer.terms;
      const id = computeTransferId(payment);
      if (payment.recipient !== this.address) {
        throw new InputError(`the payment went to ${payment.recipient}, not to ${this.address}`, 'receipt');
      }
      return this.#enqueuePayment(
        {
          recipient: payment.sender,
          amount: amount ?? payment.amount,
          reference: formatRefundReference(id, canonicalKey),
          givenReference: formatRefundReference(id, key),
          refundOf: { id, amount: payment.amount },
        },
        { ...options, signal },
      );
    });
  }

  /** Finds out whether the key has paid `reference` to `recipient`. It never signs or sends a transfer. */
  async getPayment({ recipient, reference }: PaymentKey, options: CallOptions = {}): Promise<PaymentStatus> {
    checkKeyText('reference', referenceText, reference);
    const payment = {
      recipient: parseAddress(checkField('recipient', address, recipient)).address,
      reference,
    };
    const key = formatPaymentKey(payment);
    const stored = await this.#lookup.findFinalPayment(key);
    if (stored?.status === 'withdrawal')
      await checkUnpaidWithdrawals(this.network, this.#state, options.signal);
    if (stored && !('debit' in stored && stored.debit.transfer.terms.split)) return stored;
    const wasPaying = this.#queue.isPaying(key);
    const status = await this.runCall(options, async (signal) =>
      this.#lookup.expandSplit(await this.#lookup.getPayment(payment, signal), signal),
    );
    return status.status === 'not_found' && (wasPaying || this.#queue.isPaying(key))
      ? { ...payment, status: 'unknown', cause: new NereidError('a call to pay it is in progress') }
      : status;
  }

  /** Returns the stored payments that are `unknown` or `pending`. `getPayment` resolves one. */
  listUnresolvedPayments(): UnresolvedPayment[] {
    return this.#state.listUnresolvedPayments();
  }

  override async getBalance(options: CallOptions = {}): Promise<bigint> {
    try {
      return await this.runCall(options, async (signal) => {
        const balance = await super.getBalance({ ...options, signal });
        const source = { channel: this, nodes: this.network.getZone(this.zone).replicas };
        await Promise.all([
          fetchMissingCredits(this.network, this.#state, source, signal),
          resolveAttemptsForExit(this.#state, this, signal).then(() =>
            checkUnpaidWithdrawals(this.network, this.#state, signal),
          ),
          // The zone and the store disagree about the exit, or it is not paid yet.
          this.#state.hasExit &&
            balance > 0n &&
            ignoreTimeout(this.#exit.findExit({ signal, timeoutMillis: EXIT_CHECK_MILLIS })),
        ]);
        return balance;
      });
    } catch (error) {
      // Keeps the stored balance right, since a sealed zone reports no exit.
      if (error instanceof ZoneSealedError) await this.findExit(options).catch(() => undefined);
      throw error;
    }
  }

  /** Returns the balance that the store proves, or 0 once the wallet has seen the channel's exit. It makes no request. */
  getStoredBalance(): bigint {
    return this.#state.hasExit ? 0n : computeBalance(mergeTotals(this.#state.evidence));
  }

  /**
   * Moves money from a ledger account to the channel, and returns the verified credit. After a
   * `TimeoutError`, call again with the same parameters.
   */
  deposit({ from = this.#key, ...params }: DepositParams, options: CallOptions = {}): Promise<DepositResult> {
    const parts = { network: this.network, channel: this, keyChannels: this.#keyChannels };
    return this.runCall(options, async (signal) => {
      this.#requireOwnerKey('a deposit');
      checkField('amount', positiveU64, params.amount);
      checkReference(params.reference);
      if (!this.#state.earlierZones) {
        // Before the money can be spent, the store knows where else its references may have been paid.
        const zones = await this.#keyChannels.fetchOtherZones(this.zone, signal);
        const { usedZones, unknownZones } = await this.#keyChannels.searchZones(zones, signal);
        // After an incomplete search, the first payment searches again.
        if (unknownZones.length === 0)
          await this.#state.addEarlierZones(
            await this.#keyChannels.omitUnusedChannels(usedZones, true, signal),
          );
      }
      return depositOnce(parts, { ...params, from }, { ...options, signal });
    });
  }

  /** Closes the channel on the ledger, with the newest evidence from any source. It can never pay again. */
  exit(options: CallOptions = {}): Promise<ExitView> {
    return this.runCall(options, async (signal) => {
      this.#requireOwnerKey('an exit');
      return this.#exit.fileExit({ ...options, signal });
    });
  }

  /** Returns the ledger's view of the channel's exit, if it has one. */
  findExit(options: CallOptions = {}): Promise<ExitView | undefined> {
    return this.runCall(options, (signal) => this.#exit.findExit({ ...options, signal }));
  }

  /** Resolves once the ledger has paid the exit to `ledgerAccount`, which takes at least the challenge window. */
  waitForExit(options: CallOptions = {}): Promise<ExitView> {
    return this.runCall(options, (signal) => this.#exit.waitForPayout({ ...options, signal }));
  }

  /** Returns an evidence file for the CLI or `importEvidence`, refreshed from any server that answers. */
  async exportEvidence(options: CallOptions = {}): Promise<string> {
    await this.runCall(options, (signal) => this.#exit.refreshEvidence({ ...options, signal }));
    return formatEvidenceFile(this.#state);
  }

  importEvidence(content: string): Promise<void> {
    return importEvidenceFile(content, this.#state, this.network.verifier);
  }

  /** Signs a payment request. Offline, it waits up to 3 s for the network's time, and then uses the local clock. */
  async createInvoice({
    amount,
    reference,
    description = '',
    expiresInMillis = HOUR_MILLIS,
    shares,
  }: InvoiceParams): Promise<Invoice> {
    checkField('amount', positiveU64, amount);
    const parts = shares && createSplit({ recipient: this.address, amount, reference }, shares).parts;
    const invoice = await signInvoice(this.#requireOwnerKey('an invoice'), {
      networkId: this.#state.networkId,
      merchant: this.address,
      amount,
      reference: checkReference(reference),
      expiresAt: await this.#computeExpiry(expiresInMillis),
      description,
      ...(parts && { shares: parts.slice(1) }),
    });
    this.#state.addInvoice(canonicalizeReference(reference), invoice.expiresAt);
    await this.#state.save();
    return invoice;
  }

  /** Reads whether an invoice of this wallet is open, expired, paid, or was paid late. */
  getInvoiceState(invoice: Invoice, options: CallOptions = {}): Promise<InvoiceState> {
    return getInvoiceState(this, invoice, options);
  }

  /** Lets the public key `delegate` read this channel, until the expiry or `revokeDelegate`. */
  async createDelegation({
    delegate,
    expiresInMillis,
  }: {
    delegate: Hex;
    expiresInMillis: number;
  }): Promise<Delegation> {
    return signDelegation(this.#requireOwnerKey('a delegation'), {
      networkId: this.#state.networkId,
      channel: this.address,
      delegate,
      expiresAt: await this.#computeExpiry(expiresInMillis),
    });
  }

  /** Ends the reads and streams of the public key `delegate` for good. If it is a device, its payments end too. */
  async revokeDelegate(delegate: Hex, options: CallOptions = {}): Promise<void> {
    if (delegate.toLowerCase() === this.#key.publicKey) {
      throw new InputError(
        `${delegate} is this wallet's own key, which cannot be revoked. If a copy of it is lost or stolen, create a new wallet and pay the whole balance to it`,
        'delegate',
      );
    }
    const order = { key: this.#requireOwnerKey('a revocation'), channel: this.address, delegate };
    await this.runCall(options, (signal) => submitRevocation(this.network, order, signal));
  }

  /** Lets another key pay within limits and read, and returns what it needs for that. A repeat returns the first grant. */
  addDevice(params: DeviceParams, options: CallOptions = {}): Promise<DeviceAuthorization> {
    return this.runCall(options, async (signal) => {
      this.#requireOwnerKey('a change of the devices');
      return addDevice(this.#issuer, params, signal);
    });
  }

  /** Ends the payments and reads of the public key `device` for good, and returns the grants that it had. */
  revokeDevice(device: Hex, options: CallOptions = {}): Promise<ActiveGrant[]> {
    return this.runCall(options, async (signal) => {
      this.#requireOwnerKey('a change of the devices');
      return revokeDevice(this.#issuer, device, signal);
    });
  }

  /** Lets a recipient charge within limits, and returns what it needs for that. A repeat returns the first mandate. */
  createMandate(params: MandateParams, options: CallOptions = {}): Promise<GrantEvidence> {
    return this.runCall(options, async (signal) =>
      issueGrant(this.#issuer, draftMandate(params, this.address), signal),
    );
  }

  /** Reserves an amount that only the recipient can capture or void. A repeat returns the hold while it is open. */
  placeHold(params: HoldParams, options: CallOptions = {}): Promise<GrantEvidence> {
    return this.runCall(options, async (signal) =>
      issueGrant(this.#issuer, draftHold(params, this.address), signal),
    );
  }

  /** Takes the `terms` of a listed mandate, and resolves once it can never pay again. */
  async endMandate(terms: GrantTerms, options: CallOptions = {}): Promise<void> {
    const { kind, channel } = checkField('terms', GrantTerms, terms);
    if (kind !== 'mandate' || channel !== this.address)
      throw new InputError(`it is a ${kind} of ${channel}, expected a mandate of ${this.address}`, 'terms');
    await this.runCall(options, (signal) => revokeGrant(this.network, this.#key, terms, signal));
  }

  /** Ends every call and stream as an abort would, saves the state and closes the store. */
  async close(): Promise<void> {
    const queueEnd = this.#queue.close();
    this.#closeController.abort();
    await queueEnd;
    await this.#state.close();
  }

  #requireOwnerKey(operation: string): SigningKey {
    if (this.#issuer.device)
      throw new NereidError(
        `${operation} needs the owner's key, but this wallet is a device of ${this.address}`,
      );
    return this.#key;
  }

  #enqueuePayment(
    request: PaymentRequest,
    options: CallOptions,
    shares?: readonly SplitPart[],
  ): Promise<PaymentResult> {
    checkField('amount', positiveU64, request.amount);
    const { address: recipient, zone } = this.#checkRecipient('recipient', request.recipient);
    const split = shares && createSplit(request, shares);
    const shareZones = (shares ?? []).map(
      (share, index) => this.#checkRecipient(`shares.${index}.recipient`, share.recipient).zone,
    );
    const enqueue = (signal: AbortSignal | undefined) =>
      this.#queue.enqueuePayment({ ...request, recipient, split }, { ...options, signal });
    const { topology } = this.network;
    const maxZone = Math.max(zone, ...shareZones);
    if (zone === LEDGER_ZONE || maxZone < topology.zoneCount) return enqueue(options.signal);
    return this.runCall(options, async (signal) => {
      await topology.requireZone(maxZone, maxZone === zone ? 'recipient' : 'shares', signal);
      return enqueue(signal);
    });
  }

  #checkRecipient(field: string, recipient: Address): ReturnType<typeof parseAddress> {
    const parsed = parseAddress(checkField(field, address, recipient));
    if (parsed.address === this.address) throw new InputError(`${parsed.address} is this wallet`, field);
    if (!canSign(parsed.publicKey))
      throw new InputError(`the key of ${parsed.address} can never sign`, field);
    return parsed;
  }

  async #computeExpiry(expiresInMillis: number): Promise<bigint> {
    if (!Number.isSafeInteger(expiresInMillis) || expiresInMillis <= 0) {
      throw new InputError(
        `expected a positive integer, got ${describeValue(expiresInMillis)}`,
        'expiresInMillis',
      );
    }
    return BigInt((await this.network.clock.readTime()) + expiresInMillis);
  }
}
