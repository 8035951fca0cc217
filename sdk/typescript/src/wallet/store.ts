/** Numbered text documents beside the main one, for a wallet that has thousands of recent credits. */
export interface SegmentStore {
  /** Returns undefined if there is no such segment. */
  load(index: number): Promise<string | undefined>;
  /** Creates or replaces a segment, and resolves once it would survive a power loss. */
  save(index: number, content: string): Promise<void>;
  delete(index: number): Promise<void>;
}

/** Durable storage for one wallet's state: a small text document that holds no private key. */
export interface WalletStore {
  /** Returns the last saved document, or undefined for a new wallet. */
  load(): Promise<string | undefined>;
  /** Replaces the document atomically, and resolves once it would survive a power loss. Calls never overlap. */
  save(document: string): Promise<void>;
  /** Without it, the document holds every credit that an exit needs. */
  readonly segments?: SegmentStore;
  /**
   * Differs in every copy of the stored data. A wallet whose id has changed lacks the transfers that the
   * original has signed since, so it waits for them as after `restoreWallet`.
   */
  readonly instanceId?: string;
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
