import { mkdir, open, readFile, realpath, rename, rm, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { NereidError, type SegmentStore, type WalletStore } from '../index.js';
import { hasCode, lockDirectory } from './directory-lock.js';

/** Keeps a wallet's state in a directory, which one process of one host can have open at a time. */
export class FileStore implements WalletStore {
  readonly segments: SegmentStore = {
    load: (index) => readFileIfPresent(this.#getSegmentFile(index)),
    save: (index, content) => this.#replaceFile(this.#getSegmentFile(index), content),
    delete: (index) => rm(this.#getSegmentFile(index), { force: true }),
  };
  readonly #file: string;
  #isClosed = false;

  private constructor(
    private readonly directory: string,
    readonly instanceId: string,
    private readonly unlock: () => Promise<void>,
  ) {
    this.#file = join(directory, 'state.json');
  }

  static async open(path: string): Promise<FileStore> {
    await mkdir(path, { recursive: true, mode: 0o700 });
    const directory = await realpath(path);
    await syncDirectory(dirname(directory));
    const unlock = await lockDirectory(directory);
    try {
      return new FileStore(directory, await readInstanceId(directory), unlock);
    } catch (error) {
      await unlock();
      throw error;
    }
  }

  load(): Promise<string | undefined> {
    return readFileIfPresent(this.#file);
  }

  save(document: string): Promise<void> {
    return this.#replaceFile(this.#file, document);
  }

  async close(): Promise<void> {
    if (this.#isClosed) return;
    this.#isClosed = true;
    await this.unlock();
  }

  #getSegmentFile(index: number): string {
    return join(this.directory, `credits-${index}.json`);
  }

  async #replaceFile(file: string, content: string): Promise<void> {
    if (this.#isClosed) throw new NereidError(`the store in ${this.directory} is closed`);
    const temporaryFile = `${file}.tmp`;
    await writeFile(temporaryFile, content, { mode: 0o600, flush: true });
    await rename(temporaryFile, file);
    await syncDirectory(this.directory);
  }
}

/** No tool can copy a file's change time. */
async function readInstanceId(directory: string): Promise<string> {
  const marker = await open(join(directory, 'instance'), 'a', 0o600);
  try {
    return String((await marker.stat({ bigint: true })).ctimeNs);
  } finally {
    await marker.close();
  }
}

async function readFileIfPresent(file: string): Promise<string | undefined> {
  try {
    return await readFile(file, 'utf8');
  } catch (error) {
    if (hasCode(error, 'ENOENT')) return undefined;
    throw error;
  }
}

async function syncDirectory(directory: string): Promise<void> {
  // Windows cannot sync a directory.
  if (process.platform === 'win32') return;
  const handle = await open(directory, 'r');
  try {
    await handle.sync();
  } finally {
    await handle.close();
  }
}
