/** Durable storage for one wallet's state: a small text document that holds no private key. */
export interface WalletStore {
  /** Returns the last saved document, or undefined for a new wallet. */
  load(): Promise<string | undefined>;
  /** Replaces the document atomically, and resolves once it would survive a power loss. Calls never overlap. */
  save(document: string): Promise<void>;
  close?(): Promise<void>;
}

/** A store that does not outlive the process, for tests and disposable wallets. */
export class MemoryStore implements WalletStore {
  #document: string | undefined;

  load(): Promise<string | undefined> {
    return Promise.resolve(this.#document);
  }

  save(document: string): Promise<void> {
    this.#document = document;
    return Promise.resolve();
  }
}
