import { NereidError, StoreLockedError } from '../errors.js';
import type { WalletStore } from './store.js';

const OBJECT_STORE = 'documents';

/** A browser store. Where Web Locks exist, one tab at a time can open a name. */
export class IndexedDbStore implements WalletStore {
  /** Whether the browser has promised not to evict the store. If not, keep `exportEvidence` elsewhere. */
  readonly isPersistent = requestPersistence();

  private constructor(
    private readonly database: IDBDatabase,
    private readonly name: string,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  /** `name` identifies the wallet within the origin; its address is a good choice. */
  static async open(name: string): Promise<IndexedDbStore> {
    const releaseLock = await acquireLock(`nereid-wallet:${name}`);
    try {
      const request = indexedDB.open('nereid-wallets', 1);
      request.onupgradeneeded = () => request.result.createObjectStore(OBJECT_STORE);
      return new IndexedDbStore(await waitForRequest(request), name, releaseLock);
    } catch (error) {
      await releaseLock();
      throw error;
    }
  }

  load(): Promise<string | undefined> {
    const request = this.database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE).get(this.name);
    return waitForRequest(request as IDBRequest<string | undefined>);
  }

  save(document: string): Promise<void> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(OBJECT_STORE, 'readwrite', { durability: 'strict' });
      transaction.objectStore(OBJECT_STORE).put(document, this.name);
      transaction.oncomplete = () => resolve();
      transaction.onabort = () =>
        reject(new NereidError('the IndexedDB write failed', { cause: transaction.error }));
    });
  }

  close(): Promise<void> {
    this.database.close();
    return this.releaseLock();
  }
}

/** Opening does not wait for this, since a browser may ask its user. */
async function requestPersistence(): Promise<boolean> {
  try {
    return await navigator.storage.persist();
  } catch {
    return false;
  }
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(new NereidError('the IndexedDB request failed', { cause: request.error }));
  });
}

/** Resolves to the function that releases the lock. */
function acquireLock(name: string): Promise<() => Promise<void>> {
  const locks = (globalThis as { navigator?: Partial<Navigator> }).navigator?.locks;
  if (!locks) return Promise.resolve(() => Promise.resolve());
  return new Promise((resolve, reject) => {
    const held = locks.request(name, { ifAvailable: true }, (lock) => {
      if (!lock) throw new StoreLockedError(`${name} is already open, possibly in another tab`);
      return new Promise<void>((release) => {
        resolve(async () => {
          release();
          await held;
        });
      });
    });
    held.catch(reject);
  });
}
