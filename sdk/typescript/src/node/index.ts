// The parts of the SDK that need Node.js. Everything else is in the main entry point.
import { readFile } from 'node:fs/promises';
import { Agent, fetch } from 'undici';
import { Nereid } from '../client/nereid.js';
import { ClientConfig, type ClientOptions } from '../client/network.js';
import type { Fetch } from '../client/node-group.js';
import { parseJson } from '../encoding/codec.js';
import { InputError, prefixField } from '../errors.js';
import { SigningKey } from '../protocol/ed25519.js';

export { FileStore } from './file-store.js';

/** Returns a `fetch` that trusts only `caCertificate` (PEM), or Node's roots if it is undefined. */
export function createFetch(caCertificate: string | undefined): Fetch {
  const dispatcher = new Agent({ connect: { ca: caCertificate } });
  return (url, init) => fetch(url, { ...init, dispatcher }) as ReturnType<Fetch>;
}

/** Creates a client from the path of a `client.json`. HTTPS requests trust the CA in that file. */
export async function loadClient(clientFile: string, options: ClientOptions = {}): Promise<Nereid> {
  const content = await readFile(clientFile, 'utf8');
  try {
    const { caCertificate } = parseJson(ClientConfig, content);
    return new Nereid(JSON.parse(content), {
      ...options,
      fetch: options.fetch ?? createFetch(caCertificate),
    });
  } catch (error) {
    throw prefixField(error, clientFile);
  }
}

/** Reads an unencrypted key file: a development wallet's `key.json`, or one from `nereid init`. */
export async function loadKey(keyFile: string): Promise<SigningKey> {
  const content = await readFile(keyFile, 'utf8');
  try {
    return SigningKey.fromSeed((JSON.parse(content) as { seed: string }).seed);
  } catch {
    // The parser's message could quote the seed.
    throw new InputError('expected JSON with an unencrypted "seed" of 64 hexadecimal digits', keyFile);
  }
}
