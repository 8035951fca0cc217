import { execFile } from 'node:child_process';
import { mkdir, readFile, symlink } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { promisify } from 'node:util';
import { REPOSITORY_ROOT } from './fixtures.js';

export const SDK_DIRECTORY = join(REPOSITORY_ROOT, 'sdk/typescript');
const run = promisify(execFile);

/** Installs the archive of `npm pack` in `directory`, with only its declared dependencies and no registry. */
export async function installPackedSdk(directory: string): Promise<void> {
  const packageDirectory = join(directory, 'node_modules/@nereid/sdk');
  await mkdir(packageDirectory, { recursive: true });
  const packArguments = ['pack', '--silent', '--ignore-scripts', '--pack-destination', directory];
  const archive = (await run('npm', packArguments, { cwd: SDK_DIRECTORY })).stdout.trim();
  await run('tar', ['-xzf', join(directory, archive), '-C', packageDirectory, '--strip-components=1']);
  const manifest = await readFile(join(packageDirectory, 'package.json'), 'utf8');
  for (const name of Object.keys((JSON.parse(manifest) as { dependencies: object }).dependencies)) {
    const link = join(directory, 'node_modules', name);
    await mkdir(dirname(link), { recursive: true });
    await symlink(join(SDK_DIRECTORY, 'node_modules', name), link);
  }
}
