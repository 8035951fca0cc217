import type { ChannelObserver } from '../client/channel.js';
import type { Credit, Debit } from '../client/entries.js';
import { type Address, address, parseAddress } from '../encoding/address.js';
import { list, optional, parseJson, struct } from '../encoding/codec.js';
import { bool, hash, type Hex, u32, u64 } from '../encoding/primitives.js';
import { InputError, prefixField, StoreError } from '../errors.js';
import {
  ChannelEvidence,
  CreditRecord,
  referenceText,
  StateRecord,
  Submission,
} from '../protocol/channel-types.js';
import { LedgerHead } from '../protocol/ledger-types.js';
import { Attempt, Attempts } from './attempts.js';
import type { UnresolvedPayment } from './payment.js';
import { retainCredits } from './recent-credits.js';
import { canonicalizeReference, formatPaymentKey } from './references.js';
import type { WalletStore } from './store.js';

const VERSION = 2;
const MAX_INVOICE_COUNT = 256;
const Identity = struct({ version: u32, networkId: hash, address });
/** Version 1 has none of the optional fields. */
const Content = struct({
  evidence: ChannelEvidence,
  unresolved: list(Submission),
  pending: optional(list(StateRecord)),
  credits: optional(list(CreditRecord)),
  hasExit: optional(bool),
  keysHead: optional(LedgerHead),
  earlierZones: optional(list(u32)),
  invoices: optional(list(struct({ reference: referenceText, expiresAt: u64 }))),
});

export const getSequence = (record: StateRecord | undefined): bigint =>
  record?.state.debit.transfer.terms.sequence ?? 0n;
const countKeys = (head: LedgerHead | undefined): number =>
  head?.summary.zones.reduce((count, { keys }) => count + keys.length, 0) ?? 0;

/** What a wallet keeps in its store. Every verified read passes through it before a caller sees it. */
export class WalletState implements ChannelObserver {
  /** The newest verified head of each chain. */
  evidence: ChannelEvidence = {};
  readonly attempts = new Attempts();
  /** The credits before the newest one that an exit may need, in order. */
  earlierCredits: readonly CreditRecord[] = [];
  hasExit = false;
  /** A ledger head with the zones' replaced keys, which saves a cold start from fetching one. */
  keysHead: LedgerHead | undefined;
  /** The other zones in which the key has a channel, or undefined until they have been searched. */
  earlierZones: readonly number[] | undefined;
  /** This wallet's debits whose arrival is not confirmed, by sequence. */
  readonly #pending = new Map<bigint, StateRecord>();
  /** The expiries of the newest invoices, by reference, oldest first. */
  readonly #invoiceExpiries = new Map<string, bigint>();
  #savedDocument: string | undefined;
  #lastWrite: Promise<unknown> = Promise.resolve();
  #nextWrite: Promise<void> | undefined;
  #isClosed = false;

  constructor(
    private readonly store: WalletStore,
    readonly networkId: Hex,
    readonly address: Address,
    private readonly getKnownHead: () => LedgerHead | undefined,
    private readonly genesisKeyCount: number,
  ) {}

  get sequence(): bigint {
    return getSequence(this.evidence.state);
  }

  async load(): Promise<void> {
    const document = await this.store.load();
    try {
      if (document !== undefined) this.#parseDocument(document);
    } catch (error) {
      throw prefixField(error, 'store');
    }
    this.#savedDocument = this.#formatDocument();
  }

  /** Resolves once every change so far is durable. Concurrent calls share one write. */
  save(): Promise<void> {
    if (!this.#nextWrite) {
      this.#nextWrite = this.#lastWrite.then(() => {
        this.#nextWrite = undefined;
        return this.#writeDocument();
      });
      this.#lastWrite = this.#nextWrite.catch(() => undefined);
    }
    return this.#nextWrite;
  }

  async close(): Promise<void> {
    try {
      await this.save();
    } finally {
      this.#isClosed = true;
      await this.#lastWrite;
      await this.store.close?.();
    }
  }

  acceptEntries(debits: readonly Debit[], credits: readonly Credit[]): Promise<void> {
    for (const { record } of debits) this.acceptRecord(record);
    if (credits.length > 0) {
      const records = [...this.listCredits(), ...credits.map(({ record }) => record)];
      const account = this.getKnownHead()?.summary.zones[parseAddress(this.address).zone];
      const retained = retainCredits(records, account?.booksHeight ?? 0n);
      this.evidence = { ...this.evidence, credit: retained.pop() };
      this.earlierCredits = retained;
    }
    return this.save();
  }

  listCredits(): CreditRecord[] {
    return this.evidence.credit ? [...this.earlierCredits, this.evidence.credit] : [];
  }

  listPendingRecords(): StateRecord[] {
    return [...this.#pending.values()];
  }

  acceptExit(): Promise<void> {
    this.hasExit = true;
    return this.save();
  }

  addEarlierZones(zones: readonly number[]): Promise<void> {
    this.earlierZones = [...new Set([...(this.earlierZones ?? []), ...zones])];
    return this.save();
  }

  /** Takes a verified state of the channel. The caller saves. */
  acceptRecord(record: StateRecord): void {
    const sequence = getSequence(record);
    const key = formatPaymentKey(record.state.debit.transfer.terms);
    if (record.status !== 'pending') this.#pending.delete(sequence);
    else if (this.attempts.listSent(key).some((attempt) => attempt.isTransferOf(record)))
      this.#pending.set(sequence, record);
    this.attempts.acceptRecord(record);
    const isNewer = sequence === this.sequence ? record.status !== 'pending' : sequence > this.sequence;
    if (isNewer) this.evidence = { ...this.evidence, state: record };
  }

  /** Returns the stored debit that paid `key`. Only the latest debit and the pending ones are stored. */
  findRecord(key: string): StateRecord | undefined {
    return [this.evidence.state, ...this.#pending.values()].find(
      (record) => record && formatPaymentKey(record.state.debit.transfer.terms) === key,
    );
  }

  listUnresolvedPayments(): UnresolvedPayment[] {
    const payments = new Map<string, UnresolvedPayment>();
    const addPayment = (
      status: UnresolvedPayment['status'],
      { terms: { recipient, amount, reference } }: Submission['transfer'],
    ) => payments.set(formatPaymentKey({ recipient, reference }), { recipient, amount, reference, status });
    for (const { state, submission } of this.attempts.list())
      if (state === 'sent') addPayment('unknown', submission.transfer);
    for (const { state } of this.#pending.values()) addPayment('pending', state.debit.transfer);
    return [...payments.values()];
  }

  addInvoice(reference: string, expiresAt: bigint): void {
    this.#invoiceExpiries.delete(reference);
    this.#invoiceExpiries.set(reference, expiresAt);
    for (const oldest of this.#invoiceExpiries.keys()) {
      if (this.#invoiceExpiries.size <= MAX_INVOICE_COUNT) break;
      this.#invoiceExpiries.delete(oldest);
    }
  }

  annotateCredit(credit: Credit): Credit {
    const expiresAt = this.#invoiceExpiries.get(canonicalizeReference(credit.reference ?? ''));
    return expiresAt === undefined ? credit : { ...credit, isLate: credit.time.getTime() > expiresAt };
  }

  async #writeDocument(): Promise<void> {
    const head = this.getKnownHead();
    if (countKeys(head) > Math.max(this.genesisKeyCount, countKeys(this.keysHead))) this.keysHead = head;
    const document = this.#formatDocument();
    if (document === this.#savedDocument) return;
    if (this.#isClosed) throw new StoreError('the wallet is closed');
    // A save that fails may still have replaced the document.
    this.#savedDocument = undefined;
    try {
      await this.store.save(document);
    } catch (cause) {
      const reason = cause instanceof Error ? cause.message : String(cause);
      throw new StoreError(`the wallet's store cannot be written: ${reason}`, { cause });
    }
    this.#savedDocument = document;
  }

  #formatDocument(): string {
    const identity = Identity.toJson({ version: VERSION, networkId: this.networkId, address: this.address });
    const content = Content.toJson({
      evidence: this.evidence,
      unresolved: this.attempts.list().map(({ submission }) => submission),
      pending: this.listPendingRecords(),
      credits: this.earlierCredits,
      hasExit: this.hasExit,
      keysHead: this.keysHead,
      earlierZones: this.earlierZones,
      invoices: [...this.#invoiceExpiries].map(([reference, expiresAt]) => ({ reference, expiresAt })),
    });
    return JSON.stringify(Object.assign({}, identity, content));
  }

  #parseDocument(document: string): void {
    const identity = parseJson(Identity, document);
    if (identity.version < 1 || identity.version > VERSION)
      throw new InputError(`expected 1 to ${VERSION}, got ${identity.version}`, 'version');
    for (const name of ['networkId', 'address'] as const) {
      if (identity[name] !== this[name])
        throw new InputError(`expected ${this[name]}, got ${identity[name]}`, name);
    }
    const content = parseJson(Content, document);
    this.evidence = content.evidence;
    this.earlierCredits = content.credits ?? [];
    this.hasExit = content.hasExit ?? false;
    this.keysHead = content.keysHead;
    this.earlierZones = content.earlierZones;
    for (const submission of content.unresolved) this.attempts.add(new Attempt(submission, 'sent'));
    for (const record of content.pending ?? []) this.#pending.set(getSequence(record), record);
    for (const { reference, expiresAt } of content.invoices ?? []) this.addInvoice(reference, expiresAt);
  }
}
