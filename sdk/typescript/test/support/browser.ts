// What the browser tests of the console and of the example shop share.
import assert from 'node:assert/strict';
import { existsSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import type { Readable } from 'node:stream';

/** CHROMIUM names the browser if it is not `chromium` on PATH. */
export function findChromium(): string {
  const path =
    process.env.CHROMIUM ??
    process.env.PATH?.split(delimiter)
      .map((entry) => join(entry, 'chromium'))
      .find(existsSync);
  assert.ok(path, 'chromium is not on PATH; install it, or set CHROMIUM to the path of Chromium or Chrome');
  return path;
}

/** Returns the URL that `nereid dev` or `nereid console` prints with `--json`. */
export async function readConsoleUrl(output: Readable | null): Promise<string> {
  let text = '';
  for await (const chunk of output?.iterator({ destroyOnReturn: false }) ?? []) {
    text += String(chunk);
    const url = /"console_url"\s*:\s*"([^"]+)"/.exec(text)?.[1];
    if (url) return url;
  }
  throw new Error(`the console exited after printing: ${text}`);
}
