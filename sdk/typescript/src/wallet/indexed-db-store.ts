import { NereidError, StoreLockedError } from '../errors.js';
import type { SegmentStore, WalletStore } from './store.js';

const OBJECT_STORE = 'documents';
/** A request that waits behind another tab's blocked one gets no event. */
const DATABASE_LOCK_TIMEOUT_MILLIS = 5000;

/** A browser store. One tab at a time can open a name. */
export class IndexedDbStore implements WalletStore {
  /** Whether the browser has promised not to evict the store. If not, keep `exportEvidence` elsewhere. */
  readonly isPersistent = requestPersistence();
  readonly segments: SegmentStore = {
    load: (index) => this.#readValue([this.name, index]),
    save: (index, content) => this.#commitChange((store) => store.put(content, [this.name, index])),
    delete: (index) => this.#commitChange((store) => store.delete([this.name, index])),
  };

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
    return this.#readValue(this.name);
  }

  save(document: string): Promise<void> {
    return this.#commitChange((store) => store.put(document, this.name));
  }

  close(): Promise<void> {
    this.database.close();
    return this.releaseLock();
  }

  #readValue(key: IDBValidKey): Promise<string | undefined> {
    const request = this.database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE).get(key);
    return waitForRequest(request as IDBRequest<string | undefined>);
  }

  #commitChange(change: (store: IDBObjectStore) => void): Promise<void> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(OBJECT_STORE, 'readwrite', { durability: 'strict' });
      change(transaction.objectStore(OBJECT_STORE));
      transaction.oncomplete = () => resolve();
      transaction.onabort = () =>
        reject(new NereidError('the IndexedDB write failed', { cause: transaction.error }));
    });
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

const createLockError = (name: string) =>
  new StoreLockedError(`${name} is already open, possibly in another tab`);

/** A plain-HTTP page has no Web Locks. There, the owner's connection to an empty database blocks its upgrade. */
async function acquireDatabaseLock(name: string): Promise<() => Promise<void>> {
  const probe = await openLockDatabase(name);
  probe.close();
  const database = await openLockDatabase(name, probe.version + 1);
  return () => {
    database.close();
    return Promise.resolve();
  };
}

/** With `version`, it resolves only if this request has made the upgrade. */
function openLockDatabase(name: string, version?: number): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, version);
    let isAcquired = version === undefined;
    let isRefused = false;
    const refuse = () => {
      isRefused = true;
      clearTimeout(timer);
      reject(createLockError(name));
    };
    const timer = setTimeout(refuse, DATABASE_LOCK_TIMEOUT_MILLIS);
    request.onblocked = refuse;
    request.onerror = (event) => {
      event.preventDefault();
      refuse();
    };
    request.onupgradeneeded = () => {
      // A blocked request cannot be cancelled, and runs once the owner has closed.
      if (isRefused) request.transaction?.abort();
      else isAcquired = true;
    };
    request.onsuccess = () => {
      clearTimeout(timer);
      if (isAcquired && !isRefused) {
        resolve(request.result);
      } else {
        request.result.close();
        refuse();
      }
    };
  });
}

/** Resolves to the function that releases the lock. */
function acquireLock(name: string): Promise<() => Promise<void>> {
  const locks = (globalThis as { navigator?: Partial<Navigator> }).navigator?.locks;
  if (!locks) return acquireDatabaseLock(name);
  return new Promise((resolve, reject) => {
    const held = locks.request(name, { ifAvailable: true }, (lock) => {
      if (!lock) throw createLockError(name);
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
