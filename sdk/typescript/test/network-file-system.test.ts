import assert from 'node:assert/strict';
import fs from 'node:fs/promises';
import { syncBuiltinESMExports } from 'node:module';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { FileStore } from '../src/node/index.js';

test(
  "FileStore refuses NFS, and leaves another host's lock",
  { skip: process.platform !== 'linux' },
  async (context) => {
    const directory = await fs.mkdtemp(join(tmpdir(), 'nereid-store-'));
    context.after(() => fs.rm(directory, { recursive: true }));
    await fs.writeFile(join(directory, 'lock-0123456789ab.sock'), '');
    context.mock.method(fs, 'statfs', () => Promise.resolve({ type: 0x6969 }));
    syncBuiltinESMExports();

    await assert.rejects(FileStore.open(directory), /is on NFS/);
    assert.deepEqual(await fs.readdir(directory), ['lock-0123456789ab.sock']);
  },
);
