// The parts of the SDK that need Node.js. They import only the main entry point, so that each class exists once.
import { readFile } from 'node:fs/promises';
import { uptime } from 'node:os';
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

interface ClientJson {
  readonly ca_certificate?: string;
  readonly topology: {
    readonly nodes: readonly { readonly url: string }[];
    readonly gateways?: readonly { readonly url: string; readonly stream_url: string }[];
  };
}

/** Returns the gateways' names that are no node's, whose certificates may be from a public authority. */
function listPublicHosts({ topology: { nodes, gateways = [] } }: ClientJson): string[] {
  const getHost = (url: string) => new URL(url).hostname;
  const nodeHosts = nodes.map(({ url }) => getHost(url));
  return gateways
    .flatMap(({ url, stream_url }) => [url, stream_url].map(getHost))
    .filter((host) => !nodeHosts.includes(host));
}

/** Creates a client from the path of a `client.json`. HTTPS requests trust the CA in that file. */
export function loadClient(clientFile: string, options: ClientOptions = {}): Promise<Nereid> {
  return parseFile(clientFile, (content) => {
    const json = JSON.parse(content) as ClientJson;
    // The constructor validates the file before the first request needs a `fetch`.
    let { fetch } = options;
    return new Nereid(json, {
      getUptimeMillis: () => uptime() * 1000,
      ...options,
      fetch: (url, init) => (fetch ??= createFetch(json.ca_certificate, listPublicHosts(json)))(url, init),
    });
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
