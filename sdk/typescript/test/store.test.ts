import 'fake-indexeddb/auto';
import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { mkdtemp, rename, rm, stat, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { IndexedDbStore } from '../src/index.js';
import { FileStore } from '../src/node/index.js';

const directory = await mkdtemp(join(tmpdir(), 'nereid-store-'));
after(() => rm(directory, { recursive: true }));

for (const Store of [FileStore, IndexedDbStore]) {
  test(`${Store.name} returns the last document after it is reopened`, async () => {
    const path = join(directory, 'nested/wallet');
    const first = await Store.open(path);
    assert.equal(await first.load(), undefined);
    await first.save('a longer first document');
    await first.save('second');
    await first.close();
    await assert.rejects(first.save('third'));
    const second = await Store.open(path);
    assert.equal(await second.load(), 'second');
    await second.close();
  });
}

test('FileStore has one owner, and takes over from a dead one', async () => {
  const liveLock = join(directory, `lock-${process.ppid}`);
  await writeFile(liveLock, '');
  await assert.rejects(FileStore.open(directory), /is held by process/);
  await rename(liveLock, join(directory, `lock-${spawnSync(process.execPath, ['--version']).pid}`));
  const store = await FileStore.open(directory);
  await assert.rejects(FileStore.open(directory), /already open in this process/);
  await store.save('private');
  assert.equal((await stat(join(directory, 'state.json'))).mode & 0o077, 0);
  await store.close();
});
