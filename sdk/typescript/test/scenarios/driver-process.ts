import { type ChildProcessByStdio, spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import type { Readable, Writable } from 'node:stream';
import { REPOSITORY_ROOT } from '../support/fixtures.js';
import type { Operation, Request, Result } from './driver-protocol.js';

const COMMANDS = {
  typescript: [process.execPath, join(import.meta.dirname, 'typescript-driver.js')],
  java: [
    process.env.JAVA_HOME ? join(process.env.JAVA_HOME, 'bin/java') : 'java',
    ...['--enable-native-access=ALL-UNNAMED', '-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', '-Xmx256m'],
    ...['-Xlog:disable', '-cp', join(REPOSITORY_ROOT, '.nereid/build/current/lib/*')],
    'io.nereid.testkit.driver.WalletDriver',
  ],
} as const;
export type Sdk = keyof typeof COMMANDS;

/** The driver's process ended before it answered. */
export class DriverExitError extends Error {}

/** The test's side of driver-protocol.ts. */
export class DriverProcess {
  readonly #child: ChildProcessByStdio<Writable, Readable, null>;
  readonly #exited: Promise<unknown>;
  readonly #listeners = new Map<number, (answer: { result?: unknown; error?: string }) => void>();
  /** The id of the newest request. */
  lastId = 0;

  constructor(sdk: Sdk) {
    const [command, ...args] = COMMANDS[sdk];
    this.#child = spawn(command, args, { stdio: ['pipe', 'pipe', 'inherit'] });
    this.#exited = once(this.#child, 'close');
    // A write to a killed driver is reported through `#exited`.
    this.#child.stdin.on('error', () => undefined);
    createInterface(this.#child.stdout).on('line', (line) => {
      const answer = JSON.parse(line) as { id: number };
      this.#listeners.get(answer.id)?.(answer as object);
    });
  }

  call<O extends Operation>(op: O, request: Request<O>): Promise<Result<O>> {
    const id = ++this.lastId;
    this.#child.stdin.write(`${JSON.stringify({ ...request, id, op })}\n`);
    return new Promise((resolve, reject) => {
      this.#listeners.set(id, ({ result, error }) =>
        error === undefined ? resolve(result as Result<O>) : reject(new Error(error)),
      );
      this.#exited.then(() => reject(new DriverExitError(`the driver exited during ${op}`)), reject);
    });
  }

  async kill(): Promise<void> {
    this.#child.kill('SIGKILL');
    await this.#exited;
  }
}
