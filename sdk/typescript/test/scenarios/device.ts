import { cp, mkdir, rm, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import type { SigningKey } from '../../src/index.js';
import { DriverProcess, type Sdk } from './driver-process.js';
import type { FaultProxy } from './fault-proxy.js';

/** A wallet's process, disk and network. */
export class Device {
  /** Identifies the content of the disk. A restored backup knows nothing of the transfers signed since. */
  store: object = {};
  clockOffsetMillis = 0;
  isOnline = true;
  isDiskFull = false;
  #driver: DriverProcess | undefined;
  #hasBackup = false;

  constructor(
    private readonly sdk: Sdk,
    private readonly directory: string,
    private readonly key: SigningKey,
    public zone: number,
    readonly proxy: FaultProxy,
  ) {}

  /** Starts the process unless it is running. */
  async getDriver(): Promise<DriverProcess> {
    if (this.#driver) return this.#driver;
    const clientFile = join(this.directory, 'client.json');
    await mkdir(this.directory, { recursive: true });
    await writeFile(clientFile, JSON.stringify(this.proxy.clientJson));
    const driver = (this.#driver = new DriverProcess(this.sdk));
    await driver.call('open', {
      client_file: clientFile,
      directory: join(this.directory, 'wallet'),
      seed: this.key.exportSeed(),
      zone: this.zone,
      clock_offset_millis: this.clockOffsetMillis,
    });
    return driver;
  }

  async kill(): Promise<void> {
    await this.#driver?.kill();
    this.#driver = undefined;
    this.isDiskFull = false;
  }

  async backUp(): Promise<void> {
    await this.getDriver();
    await this.#copyDirectory('wallet', 'backup');
    this.#hasBackup = true;
  }

  async restoreBackup(): Promise<void> {
    if (!this.#hasBackup) return;
    await this.#copyDirectory('backup', 'wallet');
    this.store = {};
  }

  async #copyDirectory(source: string, target: string): Promise<void> {
    await this.kill();
    await rm(join(this.directory, target), { recursive: true, force: true });
    const options = { recursive: true, filter: (path: string) => !path.endsWith('.sock') };
    await cp(join(this.directory, source), join(this.directory, target), options);
  }
}
