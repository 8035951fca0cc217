// The parts of the SDK that need Node.js. They import only the main entry point, so that each class exists once.
import { readFile } from 'node:fs/promises';
import {
  type ClientOptions,
  InputError,
  type KeyFile,
  Nereid,
  parseKeyFile,
  type PassphraseOptions,
  type SigningKey,
} from '../index.js';
import { createFetch } from './fetch.js';

export { createFetch } from './fetch.js';
export { FileStore } from './file-store.js';

/** Creates a client from the path of a `client.json`. HTTPS requests trust the CA in that file. */
export function loadClient(clientFile: string, options: ClientOptions = {}): Promise<Nereid> {
  return parseFile(clientFile, (content) => {
    const json = JSON.parse(content) as { ca_certificate?: string } | null;
    return new Nereid(json, { ...options, fetch: options.fetch ?? createFetch(json?.ca_certificate) });
  });
}

/** Reads a key with the zone that its file names: a wallet's `key.json`, encrypted or not. */
export function loadKeyFile(keyFile: string, options?: PassphraseOptions): Promise<KeyFile> {
  return parseFile(keyFile, (content) => parseKeyFile(content, options));
}

/** Reads a wallet's `key.json`, a key from `nereid init`, a seed phrase or a hexadecimal seed. */
export async function loadKey(keyFile: string, options?: PassphraseOptions): Promise<SigningKey> {
  return (await loadKeyFile(keyFile, options)).key;
}

async function parseFile<T>(file: string, parseContent: (content: string) => Promise<T> | T): Promise<T> {
  const content = await readFile(file, 'utf8');
  try {
    return await parseContent(content);
  } catch (error) {
    throw error instanceof InputError || error instanceof SyntaxError
      ? new InputError(error.message, file)
      : error;
  }
}
