import { mkdir, open, readdir, readFile, realpath, rename, rm, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { NereidError } from '../errors.js';
import type { WalletStore } from '../wallet/store.js';

const LOCK_NAME = `lock-${process.pid}`;

const lockedDirectories = new Set<string>();

const hasCode = (error: unknown, code: string): boolean => (error as NodeJS.ErrnoException).code === code;

/** Keeps a wallet's state in a directory, which one process of one host can have open at a time. */
export class FileStore implements WalletStore {
  readonly #file: string;
  #isClosed = false;

  private constructor(private readonly directory: string) {
    this.#file = join(directory, 'state.json');
  }

  static async open(path: string): Promise<FileStore> {
    await mkdir(path, { recursive: true, mode: 0o700 });
    const directory = await realpath(path);
    await syncDirectory(dirname(directory));
    if (lockedDirectories.has(directory))
      throw new NereidError(`${directory} is already open in this process`);
    lockedDirectories.add(directory);
    try {
      await acquireLock(directory);
    } catch (error) {
      lockedDirectories.delete(directory);
      throw error;
    }
    return new FileStore(directory);
  }

  load(): Promise<string | undefined> {
    return readFileIfPresent(this.#file);
  }

  async save(document: string): Promise<void> {
    if (this.#isClosed) throw new NereidError(`the store in ${this.directory} is closed`);
    const temporaryFile = `${this.#file}.tmp`;
    await writeFile(temporaryFile, document, { mode: 0o600, flush: true });
    await rename(temporaryFile, this.#file);
    await syncDirectory(this.directory);
  }

  async close(): Promise<void> {
    if (this.#isClosed) return;
    this.#isClosed = true;
    await rm(join(this.directory, LOCK_NAME), { force: true });
    lockedDirectories.delete(this.directory);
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

/**
 * Node has no advisory locks. Each process creates a file named by its id before it looks for the
 * others', so of two that race, at least one sees the other.
 */
async function acquireLock(directory: string): Promise<void> {
  // A restarted container reuses its process id, so this file may exist.
  await writeFile(join(directory, LOCK_NAME), '');
  for (const name of await readdir(directory)) {
    const ownerPid = /^lock-([1-9]\d*)$/.exec(name)?.[1];
    if (ownerPid === undefined || name === LOCK_NAME) continue;
    if (isRunning(Number(ownerPid))) {
      await rm(join(directory, LOCK_NAME));
      throw new NereidError(`${directory} is held by process ${ownerPid}`);
    }
    await rm(join(directory, name), { force: true });
  }
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return hasCode(error, 'EPERM');
  }
}
