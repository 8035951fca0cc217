import 'fake-indexeddb/auto';
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtemp, readdir, rm, stat } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { IndexedDbStore, StoreLockedError } from '../src/index.js';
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

  test(`${Store.name} keeps segments apart from the document and from other wallets`, async () => {
    const store = await Store.open(join(directory, 'segments'));
    const other = await Store.open(join(directory, 'other'));
    await store.segments.save(0, 'zero');
    await store.segments.save(1, 'one');
    await store.segments.delete(1);
    assert.deepEqual(
      await Promise.all([
        store.segments.load(0),
        store.segments.load(1),
        store.load(),
        other.segments.load(0),
      ]),
      ['zero', undefined, undefined, undefined],
    );
    await Promise.all([store.close(), other.close()]);
  });
}

for (const name of ['short', 'long'.repeat(40)]) {
  test(`FileStore has one owner, and takes over from a killed one, in a path of ${name.length} characters`, async () => {
    const path = join(directory, name);
    // As in two containers, both processes have the same id.
    const script = `
      Object.defineProperty(process, 'pid', { value: ${process.pid} });
      const { FileStore } = await import(${JSON.stringify(new URL('../src/node/index.js', import.meta.url))});
      await FileStore.open(${JSON.stringify(path)});
      console.log('open');
      process.stdin.resume();`;
    const owner = spawn(process.execPath, ['--input-type=module', '-e', script]);
    try {
      await once(owner.stdout, 'data');
      await assert.rejects(FileStore.open(path), StoreLockedError);
    } finally {
      owner.kill('SIGKILL');
    }
    await once(owner, 'exit');
    const store = await FileStore.open(path);
    await assert.rejects(FileStore.open(path), StoreLockedError);
    await store.save('private');
    assert.equal((await stat(join(path, 'state.json'))).mode & 0o077, 0);
    await store.close();
    assert.deepEqual((await readdir(path)).sort(), ['instance', 'state.json']);
  });
}

test('IndexedDbStore has one owner without Web Locks', async () => {
  Object.defineProperty(globalThis, 'navigator', { value: {}, configurable: true });
  const owner = await IndexedDbStore.open('shared');
  for (let tab = 0; tab < 2; tab++) await assert.rejects(IndexedDbStore.open('shared'), StoreLockedError);
  await owner.close();
  await (await IndexedDbStore.open('shared')).close();
});

test('IndexedDbStore asks the browser not to evict it', async () => {
  const navigator = { storage: { persist: () => Promise.resolve(true) } };
  Object.defineProperty(globalThis, 'navigator', { value: navigator, configurable: true });
  const store = await IndexedDbStore.open('persistent');
  assert.equal(await store.isPersistent, true);
  await store.close();
});
