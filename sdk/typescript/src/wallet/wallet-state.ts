import type { ChannelObserver } from '../client/channel.js';
import type { Credit, Debit } from '../client/entries.js';
import type { Network } from '../client/network.js';
import { type Address, address, parseAddress } from '../encoding/address.js';
import { cacheJson, list, optional, parseJson, struct } from '../encoding/codec.js';
import { bool, hash, type Hex, text, u32, u64 } from '../encoding/primitives.js';
import { InputError, prefixField, StoreError } from '../errors.js';
import { StoredDraws } from '../payee/stored-draws.js';
import {
  ChannelEvidence,
  CreditRecord,
  referenceText,
  StateRecord,
  Submission,
} from '../protocol/channel-types.js';
import { Draw } from '../protocol/draw-types.js';
import { LedgerHead } from '../protocol/ledger-types.js';
import { hashSplit, Split, sumParts } from '../protocol/split.js';
import { Attempt, Attempts, UNKNOWN_EXPIRY } from './attempts.js';
import { CreditSegments, StoredSegment } from './credit-segments.js';
import { PaidKeys } from './paid-keys.js';
import type { UnresolvedPayment } from './payment.js';
import { RecentCredits } from './recent-credits.js';
import { canonicalizeReference, formatPaymentKey } from './references.js';
import type { WalletStore } from './store.js';
import { ZoneTimeSample } from './zone-time.js';

const VERSION = 3;
const MAX_INVOICE_COUNT = 256;
/** With more stored credits, newer ledger heads are read to discard the covered ones. */
const PRUNING_CREDIT_COUNT = 64;
/** A zone files its books this often. */
const BOOKS_INTERVAL_BLOCKS = 5;
const HEAD_TIMEOUT_MILLIS = 10_000;
const Identity = struct({ version: u32, networkId: hash, address });
/** Version 1 has none of the optional fields. */
const Content = struct({
  evidence: ChannelEvidence,
  unresolved: list(Submission),
  pending: optional(list(cacheJson(StateRecord))),
  credits: optional(list(cacheJson(CreditRecord))),
  creditSegments: optional(list(StoredSegment)),
  booksHeight: optional(u64),
  hasExit: optional(bool),
  keysHead: optional(LedgerHead),
  earlierZones: optional(list(u32)),
  closedZones: optional(list(u32)),
  isSearchFinal: optional(bool),
  isFirstTransferSigned: optional(bool),
  lostTransferExpiry: optional(u64),
  instanceId: optional(text),
  paidKeys: optional(text),
  zoneTime: optional(ZoneTimeSample),
  foreignSequence: optional(u64),
  splits: optional(list(Split)),
  draws: optional(list(cacheJson(Draw))),
  invoices: optional(list(struct({ reference: referenceText, expiresAt: u64 }))),
});

export const getSequence = (record: StateRecord | undefined): bigint =>
  record?.state.debit.transfer.terms.sequence ?? 0n;
const isUnsettled = ({ status }: StateRecord): boolean => status === 'pending' || status === 'withdrawal';
const countKeys = (head: LedgerHead | undefined): number =>
  head?.summary.zones.reduce((count, { keys }) => count + keys.length, 0) ?? 0;

function throwWriteError(cause: unknown): never {
  const reason = cause instanceof Error ? cause.message : String(cause);
  throw new StoreError(`the wallet's store cannot be written: ${reason}`, { cause });
}

/** What a wallet keeps in its store. Every verified read passes through it before a caller sees it. */
export class WalletState implements ChannelObserver {
  /** The newest verified head of each chain. */
  evidence: ChannelEvidence = {};
  readonly attempts = new Attempts();
  readonly draws = new StoredDraws();
  readonly paidKeys = new PaidKeys();
  zoneTime: ZoneTimeSample | undefined;
  /** The last state that this store was not waiting for, and so probably another device's. It signed all later ones. */
  foreignSequence: bigint | undefined;
  hasExit = false;
  /** A ledger head with the zones' replaced keys, which saves a cold start from fetching one. */
  keysHead: LedgerHead | undefined;
  /** The other zones in which the key has a channel, or undefined until they have been searched. */
  earlierZones: readonly number[] | undefined;
  /** Those of `earlierZones` whose channel can never pay again. */
  closedZones: readonly number[] = [];
  /** Whether a search directly preceded the channel's first payment, or followed it. */
  isSearchFinal = false;
  /** Whether this store has signed a first transfer after its flag and search. No earlier release set a flag. */
  isFirstTransferSigned = false;
  #instanceId: string | undefined;
  readonly #credits = new RecentCredits();
  readonly #segments: CreditSegments;
  /** The pending payments and unpaid withdrawals, by sequence. An exit subtracts them, and must file them. */
  readonly #pending = new Map<bigint, StateRecord>();
  /** By hash, the splits that this store has signed and that have an unresolved transfer. */
  readonly #splits = new Map<Hex, Split>();
  /** The expiries of the newest invoices, by reference, oldest first. */
  readonly #invoiceExpiries = new Map<string, bigint>();
  #savedDocument: string | undefined;
  #lastWrite: Promise<unknown> = Promise.resolve();
  #nextWrite: Promise<void> | undefined;
  #isClosed = false;
  #nextHeadReadAt = -Infinity;
  readonly #headReads = new AbortController();

  constructor(
    private readonly store: WalletStore,
    readonly networkId: Hex,
    readonly address: Address,
    private readonly network: Network,
  ) {
    this.#segments = new CreditSegments(store, this.#credits);
  }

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
    if (this.#instanceId !== undefined && this.#instanceId !== this.store.instanceId)
      this.attempts.lostTransferExpiry = UNKNOWN_EXPIRY;
    this.#instanceId = this.store.instanceId;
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
      this.#headReads.abort();
      await this.#lastWrite;
      await this.store.close?.();
    }
  }

  acceptEntries(debits: readonly Debit[], credits: readonly Credit[]): Promise<void> {
    for (const { record } of debits) this.acceptRecord(record);
    if (credits.length > 0) {
      this.getCredits().addRecords(credits.map(({ record }) => record));
      this.evidence = { ...this.evidence, credit: this.#credits.records.at(-1) };
    }
    return this.save();
  }

  /** Takes the verified, unsettled debits of an evidence file. The caller saves. */
  addPendingRecords(records: readonly StateRecord[]): void {
    for (const record of records) if (isUnsettled(record)) this.#pending.set(getSequence(record), record);
  }

  /** Returns the credits that an exit needs, by the newest known ledger head. */
  getCredits(): RecentCredits {
    const account = this.network.getKnownHead()?.summary.zones[parseAddress(this.address).zone];
    this.#credits.raiseBooksHeight(account?.booksHeight ?? 0n);
    return this.#credits;
  }

  /** Like `getCredits`, but returns a copy that has the credits of the store's segments in memory. */
  loadCredits(): Promise<RecentCredits> {
    return this.#readSegments(() => this.#segments.loadCredits());
  }

  /** Turns each missing or damaged segment of the store into a gap of `getCredits`. */
  removeUnusableSegments(): Promise<void> {
    return this.#readSegments(() => this.#segments.removeUnusable());
  }

  #readSegments<T>(read: () => Promise<T>): Promise<T> {
    this.getCredits();
    const result = this.#lastWrite.then(read);
    this.#lastWrite = result.catch(() => undefined).then(() => undefined);
    return result;
  }

  listPendingRecords(): StateRecord[] {
    for (const [sequence, { state }] of this.#pending)
      if (this.network.paidWithdrawals.has(state.debit)) this.#pending.delete(sequence);
    return [...this.#pending.values()];
  }

  /** Also returns the latest state if it is unsettled, which another device may have signed. */
  listUnsettledRecords(): StateRecord[] {
    const records = this.listPendingRecords();
    const { state } = this.evidence;
    return state && isUnsettled(state) && !this.#pending.has(this.sequence) ? [...records, state] : records;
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
    const isOwn = this.attempts.listSent(key).some((attempt) => attempt.isTransferOf(record));
    if (!isUnsettled(record)) this.#pending.delete(sequence);
    else if (isOwn || (record.status === 'withdrawal' && sequence > this.sequence))
      this.#pending.set(sequence, record);
    if (!isOwn && sequence > this.sequence) this.foreignSequence = sequence;
    this.attempts.acceptRecord(record);
    this.paidKeys.addDebit(record.state.debit.transfer.terms);
    const isNewer = sequence === this.sequence ? record.status !== 'pending' : sequence > this.sequence;
    if (isNewer) this.evidence = { ...this.evidence, state: record };
  }

  /** Returns the stored debits of `key`. Only the latest debit and the pending ones are stored. */
  listRecords(key: string): StateRecord[] {
    return [this.evidence.state, ...this.#pending.values()].filter(
      (record): record is StateRecord =>
        record !== undefined && formatPaymentKey(record.state.debit.transfer.terms) === key,
    );
  }

  /** Returns the stored debit that paid `key`, if the store proves that it is the first of that key. */
  findRecord(key: string): StateRecord | undefined {
    return this.listRecords(key).find((record) => this.#isFirstOfKey(record));
  }

  /** The owner's wallets and this store search before they sign. Another grantee may repeat a paid reference. */
  #isFirstOfKey({ state }: StateRecord): boolean {
    const { terms } = state.debit.transfer;
    return (
      terms.grantId === undefined ||
      (terms.sequence > (this.foreignSequence ?? 0n) && terms.sequence <= this.sequence) ||
      this.paidKeys.excludes(terms, terms.sequence - 1n)
    );
  }

  listUnresolvedPayments(): UnresolvedPayment[] {
    const payments = new Map<string, UnresolvedPayment>();
    const addPayment = (status: UnresolvedPayment['status'], { terms }: Submission['transfer']) => {
      const split = terms.split && this.findSplit(terms.split.hash);
      const { recipient } = split?.parts[0] ?? terms;
      const { reference } = split ?? terms;
      const amount = split ? sumParts(split.parts) : terms.amount;
      payments.set(formatPaymentKey({ recipient, reference }), { recipient, amount, reference, status });
    };
    for (const { state, submission } of this.attempts.list())
      if (state === 'sent') addPayment('unknown', submission.transfer);
    for (const { state } of this.listPendingRecords()) {
      // No wallet signs an empty reference, and `getPayment` rejects it.
      if (canonicalizeReference(state.debit.transfer.terms.reference) !== '')
        addPayment('pending', state.debit.transfer);
    }
    return [...payments.values()];
  }

  /** Keeps `split` for as long as one of its transfers is unresolved. The caller saves. */
  addSplit(split: Split): void {
    this.#splits.set(hashSplit(split), split);
  }

  findSplit(hash: Hex): Split | undefined {
    return this.#splits.get(hash);
  }

  #listUnresolvedSplits(): Split[] | undefined {
    if (this.#splits.size === 0) return undefined;
    const hashes = new Set([
      ...this.attempts.list().map(({ terms }) => terms.split?.hash),
      ...[...this.#pending.values()].map(({ state }) => state.debit.transfer.terms.split?.hash),
    ]);
    for (const hash of this.#splits.keys()) if (!hashes.has(hash)) this.#splits.delete(hash);
    return [...this.#splits.values()];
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
    const head = this.network.getKnownHead();
    if (countKeys(head) > Math.max(this.network.genesis.zones.length, countKeys(this.keysHead)))
      this.keysHead = head;
    if (!this.#isClosed && this.#credits.countCredits() > PRUNING_CREDIT_COUNT) this.#pruneCredits();
    if (!this.#isClosed && this.#credits.findFullRun())
      await this.#segments.saveFullRuns().catch(throwWriteError);
    const { segments } = this.#credits;
    const document = this.#formatDocument();
    if (document === this.#savedDocument) return;
    if (this.#isClosed) throw new StoreError('the wallet is closed');
    // A save that fails may still have replaced the document.
    this.#savedDocument = undefined;
    try {
      await this.store.save(document);
    } catch (cause) {
      throwWriteError(cause);
    }
    this.#savedDocument = document;
    // The next write repeats a failed deletion.
    await this.#segments.deleteUnlisted(segments).catch(() => undefined);
  }

  /** Discards by the known head, and reads a newer one in the background for a later write. */
  #pruneCredits(): void {
    if (this.getCredits().countCredits() <= PRUNING_CREDIT_COUNT) return;
    if (performance.now() < this.#nextHeadReadAt) return;
    const { network } = this;
    this.#nextHeadReadAt = performance.now() + BOOKS_INTERVAL_BLOCKS * network.genesis.blockIntervalMillis;
    const options = { signal: this.#headReads.signal, timeoutMillis: HEAD_TIMEOUT_MILLIS };
    network.fetchHead(options).catch(() => undefined);
  }

  #formatDocument(): string {
    const identity = Identity.toJson({ version: VERSION, networkId: this.networkId, address: this.address });
    const content = Content.toJson({
      evidence: this.evidence,
      unresolved: this.attempts.list().map(({ submission }) => submission),
      pending: this.listPendingRecords(),
      credits: this.#credits.records.slice(0, -1),
      creditSegments: this.#credits.segments,
      // It only marks the first credit as covered, so a later height would cause needless writes.
      booksHeight: this.#credits.findCoveredRange()?.firstHeight,
      hasExit: this.hasExit,
      keysHead: this.keysHead,
      earlierZones: this.earlierZones,
      closedZones: this.closedZones,
      isSearchFinal: this.isSearchFinal,
      isFirstTransferSigned: this.isFirstTransferSigned,
      lostTransferExpiry: this.attempts.lostTransferExpiry,
      instanceId: this.#instanceId,
      paidKeys: this.paidKeys.digests,
      zoneTime: this.zoneTime,
      foreignSequence: this.foreignSequence,
      draws: this.draws.list(),
      splits: this.#listUnresolvedSplits(),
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
    this.#credits.segments = content.creditSegments ?? [];
    this.#segments.reserveIndices();
    this.#credits.raiseBooksHeight(content.booksHeight ?? 0n);
    if (content.evidence.credit)
      this.#credits.addRecords([...(content.credits ?? []), content.evidence.credit]);
    this.hasExit = content.hasExit ?? false;
    this.keysHead = content.keysHead;
    this.earlierZones = content.earlierZones;
    this.closedZones = content.closedZones ?? [];
    this.attempts.lostTransferExpiry = content.lostTransferExpiry;
    this.#instanceId = content.instanceId;
    this.paidKeys.digests = content.paidKeys ?? '';
    this.zoneTime = content.zoneTime;
    this.foreignSequence = content.foreignSequence;
    this.isSearchFinal = content.isSearchFinal ?? false;
    this.isFirstTransferSigned = content.isFirstTransferSigned ?? false;
    for (const submission of content.unresolved) this.attempts.add(new Attempt(submission, 'sent'));
    this.addPendingRecords(content.pending ?? []);
    for (const draw of content.draws ?? []) this.draws.put(draw);
    for (const split of content.splits ?? []) this.addSplit(split);
    // Earlier versions kept a withdrawal only while it was the latest state.
    if (identity.version < 3 && content.evidence.state?.status === 'withdrawal')
      this.addPendingRecords([content.evidence.state]);
    for (const { reference, expiresAt } of content.invoices ?? []) this.addInvoice(reference, expiresAt);
  }
}
