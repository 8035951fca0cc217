import assert from 'node:assert/strict';

/** Checks what devices report against what the owner's chains hold. Calls are made one at a time. */
export class PaymentHistory {
  /** By reference, the stores with a transfer that may still pay it. A restore replaces a device's store. */
  readonly #undecided = new Map<string, Set<object>>();
  #paidReferences: readonly string[] = [];

  /** Takes the chains' references. Only `payingReference` and the undecided ones may be new. */
  acceptChains(references: readonly string[], payingReference?: string): void {
    assert.deepEqual(references, [...new Set(references)], 'a reference was paid twice');
    for (const reference of references) {
      const mayBePaid =
        this.#paidReferences.includes(reference) ||
        reference === payingReference ||
        (this.#undecided.get(reference)?.size ?? 0) > 0;
      assert.ok(mayBePaid, `${reference} was paid after it was reported as abandoned or not sent`);
    }
    this.#paidReferences = references;
  }

  /** Takes the outcome of a call that pays, and the chains after it. */
  acceptPayment(store: object, reference: string, status: string, references: readonly string[]): void {
    const mayHavePaid = ['final', 'pending', 'unknown', 'killed'].includes(status);
    this.acceptChains(references, mayHavePaid ? reference : undefined);
    if (status === 'unknown' || status === 'killed')
      this.#undecided.set(reference, (this.#undecided.get(reference) ?? new Set()).add(store));
    this.acceptStatus(store, reference, status);
  }

  /** Takes a status that a device reported just before the last `acceptChains`. */
  acceptStatus(store: object, reference: string, status: string): void {
    const isPaid = this.#paidReferences.includes(reference);
    if (status === 'final' || status === 'pending')
      assert.ok(isPaid, `${reference} is ${status}, but not paid`);
    if (status !== 'abandoned' && status !== 'not_found') return;
    assert.ok(!isPaid, `${reference} is ${status}, but paid`);
    this.#undecided.get(reference)?.delete(store);
  }
}
