// Node has no advisory locks, and process ids mean nothing between containers. A listening socket
// is visible to every process that can see the directory, and the kernel closes it with its owner.
import { createHash, randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { readdir, rm, statfs, symlink } from 'node:fs/promises';
import { connect, createServer, type Server } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { InputError, StoreLockedError } from '../index.js';

const SOCKET_NAME_PATTERN = /^lock-[0-9a-f]{12}\.sock$/;
/** A socket's path has at most 103 bytes on macOS, of which its name takes 23. */
const MAX_DIRECTORY_BYTES = 80;
/** By Linux's magic number. Another host's socket refuses connections there, as a stale one does. */
const NETWORK_FILE_SYSTEMS = new Map([
  [0x6969, 'NFS'],
  [0x517b, 'SMB'],
  [0xfe534d42, 'SMB'],
  [0xff534d42, 'CIFS'],
  [0x00c36400, 'Ceph'],
  [0x0bd00bd0, 'Lustre'],
  [0x01161970, 'GFS2'],
  [0x7461636f, 'OCFS2'],
]);

export const hasCode = (error: unknown, ...codes: string[]): boolean =>
  codes.includes((error as NodeJS.ErrnoException).code ?? '');

/** Locks `directory` against the other processes of this host. Resolves to the function that unlocks it. */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  const fileSystem = process.platform === 'linux' && NETWORK_FILE_SYSTEMS.get((await statfs(directory)).type);
  if (fileSystem)
    throw new InputError(
      `${directory} is on ${fileSystem}, where no lock excludes other hosts; use a local disk`,
      'path',
    );
  const server = createServer((socket) => socket.destroy()).unref();
  const socketName = `lock-${randomBytes(6).toString('hex')}.sock`;
  const unlock = async () => {
    await new Promise((resolve) => server.close(resolve));
    await rm(join(directory, socketName), { force: true });
  };
  try {
    const isOwner = await (process.platform === 'win32'
      ? listenOnPipe(server, directory)
      : listenOnSocket(server, directory, socketName));
    if (!isOwner) throw new StoreLockedError(`the store in ${directory} is already open`);
    return unlock;
  } catch (error) {
    await unlock();
    throw error;
  }
}

async function listenOnPipe(server: Server, directory: string): Promise<boolean> {
  const name = createHash('sha256').update(directory.toLowerCase()).digest('hex');
  try {
    await once(server.listen(`\\\\.\\pipe\\nereid-${name}`), 'listening');
    return true;
  } catch (error) {
    if (hasCode(error, 'EADDRINUSE')) return false;
    throw error;
  }
}

/** Each process listens before it looks for the others, so of two that race, at least one sees the other. */
async function listenOnSocket(server: Server, directory: string, socketName: string): Promise<boolean> {
  const isTooLong = Buffer.byteLength(directory) > MAX_DIRECTORY_BYTES;
  const shortPath = isTooLong ? join(tmpdir(), `nereid-${randomBytes(6).toString('hex')}`) : directory;
  if (isTooLong) await symlink(directory, shortPath);
  try {
    await once(server.listen({ path: join(shortPath, socketName), exclusive: true }), 'listening');
    for (const name of await readdir(directory)) {
      if (name === socketName || !SOCKET_NAME_PATTERN.test(name)) continue;
      if (await isListening(join(shortPath, name))) return false;
      await rm(join(directory, name), { force: true });
    }
    return true;
  } finally {
    if (isTooLong) await rm(shortPath);
  }
}

async function isListening(path: string): Promise<boolean> {
  const socket = connect(path);
  try {
    await once(socket, 'connect');
    return true;
  } catch (error) {
    return !hasCode(error, 'ECONNREFUSED', 'ENOENT');
  } finally {
    socket.destroy();
  }
}
