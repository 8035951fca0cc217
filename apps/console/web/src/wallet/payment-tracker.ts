import type { CallOptions, Hex, PaymentKey, PaymentResult, PaymentStatus, Wallet } from '@nereid/sdk';

const POLL_INTERVAL_MILLIS = 1000;
const POLL_TIMEOUT_MILLIS = 10_000;

export interface Terms extends PaymentKey {
  readonly amount: bigint;
  /** The public key of the device that signs it. */
  readonly device?: Hex;
}

export interface TrackedPayment extends Terms {
  readonly outcome: { readonly status: 'sending' | 'unknown' | 'pending' } | PaymentResult | PaymentStatus;
  /** The shop has drawn it, and no tracker follows it. */
  readonly isDraw?: boolean;
  /** Present while a call to pay is in progress. */
  readonly cancel?: () => void;
}

type StoredTerms = Omit<Terms, 'amount'> & { readonly amount: string };

export const isUnresolved = ({ outcome }: TrackedPayment) =>
  ['sending', 'unknown', 'pending'].includes(outcome.status);

export const getPaymentId = ({ recipient, reference }: PaymentKey) =>
  recipient.toLowerCase() + reference.normalize('NFC').trim();

/** Follows a wallet's payments until each has an outcome, whichever page is open, and after a reload. */
export class PaymentTracker {
  readonly #payments = new Map<string, TrackedPayment>();
  readonly #listeners = new Set<() => void>();

  /** `storage` keeps the payments in progress, since the wallet knows only those that it has signed. */
  constructor(
    readonly wallet: Wallet,
    private readonly storage: Pick<Storage, 'getItem' | 'setItem'>,
    private readonly lookup: {
      getPayment(terms: Terms, options: CallOptions): Promise<PaymentStatus>;
    } = wallet,
  ) {
    for (const terms of JSON.parse(storage.getItem(this.#getStorageKey()) ?? '[]') as StoredTerms[])
      this.#payments.set(getPaymentId(terms), {
        ...terms,
        amount: BigInt(terms.amount),
        outcome: { status: 'unknown' },
      });
    for (const { status, ...terms } of wallet.listUnresolvedPayments())
      this.#update({ ...terms, outcome: { status } });
    void this.#pollForever();
  }

  /** Returns the unresolved payments and the outcomes since the last payment began, newest first. */
  listPayments(): TrackedPayment[] {
    return [...this.#payments.values()].reverse();
  }

  /** Forgets the payments that moved no money, whose notices would seem to describe a corrected form. */
  dismissFailures(): void {
    for (const [id, { outcome }] of this.#payments)
      if (['abandoned', 'not_sent', 'not_found'].includes(outcome.status)) this.#payments.delete(id);
    this.#update(undefined);
  }

  /** Returns the function that ends the subscription. */
  subscribe(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  /** Runs `pay`, a call of the wallet for `terms`, unless one is in progress. */
  async trackPayment(
    terms: Terms,
    pay: (options: { signal: AbortSignal }) => Promise<PaymentResult>,
  ): Promise<PaymentResult | undefined> {
    const id = getPaymentId(terms);
    const previous = this.#payments.get(id);
    if (previous && isUnresolved(previous) && previous.amount !== terms.amount)
      throw new Error(
        'Another amount with this reference has no outcome yet. Wait for it, or choose another reference.',
      );
    if (previous?.cancel) return undefined;
    for (const [otherId, payment] of this.#payments)
      if (!isUnresolved(payment)) this.#payments.delete(otherId);
    const controller = new AbortController();
    this.#update({ ...terms, outcome: { status: 'sending' }, cancel: () => controller.abort() });
    try {
      const outcome = await pay({ signal: controller.signal });
      // A repeat that was not sent says nothing about the earlier call.
      this.#update(
        outcome.status === 'not_sent' && previous && isUnresolved(previous)
          ? previous
          : { ...terms, outcome },
      );
      return outcome;
    } catch (error) {
      this.#payments.delete(id);
      this.#update(previous && isUnresolved(previous) ? previous : undefined);
      throw error;
    }
  }

  #update(payment: TrackedPayment | undefined): void {
    if (payment) this.#payments.set(getPaymentId(payment), payment);
    const unresolved = this.listPayments()
      .filter(isUnresolved)
      .map(({ recipient, reference, amount, device }): StoredTerms => ({
        device,
        recipient,
        reference,
        amount: String(amount),
      }));
    this.storage.setItem(this.#getStorageKey(), JSON.stringify(unresolved.reverse()));
    for (const listener of this.#listeners) listener();
  }

  #getStorageKey(): string {
    return `nereid:${this.wallet.address}:unresolved`;
  }

  async #pollForever(): Promise<never> {
    for (;;) {
      const payments = this.listPayments().filter((payment) => isUnresolved(payment) && !payment.cancel);
      await Promise.allSettled(payments.map((payment) => this.#pollPayment(payment)));
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
    }
  }

  async #pollPayment(payment: TrackedPayment): Promise<void> {
    const outcome = await this.lookup.getPayment(payment, { timeoutMillis: POLL_TIMEOUT_MILLIS });
    if (this.#payments.get(getPaymentId(payment)) !== payment || outcome.status === 'unknown') return;
    if (!('duplicate' in outcome)) {
      this.#update({ ...payment, outcome });
      return;
    }
    // The payment that has resolved is this user's own, unless the reference was paid with another amount.
    const { amount } = outcome;
    this.#update({ ...payment, amount, outcome: { ...outcome, duplicate: amount !== payment.amount } });
  }
}
