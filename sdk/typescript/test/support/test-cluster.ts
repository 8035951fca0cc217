import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { existsSync, readFileSync } from 'node:fs';
import { mkdtemp, readdir, readFile, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { Readable } from 'node:stream';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { collectChunks, readBody } from '../../src/client/http.js';
import { Deadline } from '../../src/client/deadline.js';
import { createFetch } from '../../src/node/index.js';
import { REPOSITORY_ROOT } from './fixtures.js';

const LAUNCHER = join(REPOSITORY_ROOT, 'nereid');
const WAIT_TIMEOUT_MILLIS = 600_000;
export const PASSPHRASE = 'пароль für Tests';

export interface ClientJson {
  readonly topology: {
    readonly nodes: readonly { readonly name: string; readonly url: string; readonly server?: string }[];
    readonly gateways?: readonly { readonly url: string; readonly stream_url: string }[];
  };
  readonly ca_certificate?: string;
}

export interface ClusterNode {
  readonly name: string;
  readonly url: string;
  /** The log file of a node of `nereid dev`. */
  readonly log?: string;
  readonly command: [string, ...string[]];
  pid: number;
}

type NodeUrl = Pick<ClusterNode, 'name' | 'url'>;

const selectReplicas = <N extends NodeUrl>(nodes: readonly N[], zone: number): N[] =>
  nodes.filter(({ name }) => name.startsWith(`zone-${zone}-`));

/** Polls until `getValue` returns something truthy. */
export async function waitUntil<T>(
  description: string,
  getValue: () => Promise<T> | T,
): Promise<NonNullable<T>> {
  const deadline = Date.now() + WAIT_TIMEOUT_MILLIS;
  while (Date.now() < deadline) {
    const value = await getValue();
    if (value) return value;
    await sleep(50);
  }
  throw new Error(`timed out after ${WAIT_TIMEOUT_MILLIS} ms waiting for ${description}`);
}

/** Returns the first three parts of random loopback addresses, on which no other test has taken a port. */
export const chooseLoopbackSubnet = (): string => `127.${randomInt(1, 255)}.${randomInt(0, 256)}`;

/** A cluster of real processes in a temporary directory. */
export class TestCluster {
  readonly clientFile: string;
  readonly treasuryKeyFile: string;
  clientJson!: ClientJson;
  nodes: ClusterNode[] = [];
  /** What `nereid dev` prints, as JSON. */
  devOutput: Readable | null = null;
  #fetch = createFetch(undefined);
  readonly #children: ChildProcess[] = [];
  readonly #environment: NodeJS.ProcessEnv = { ...process.env, NEREID_CLUSTER: 'cluster/client.json' };

  private constructor(readonly directory: string) {
    this.clientFile = join(directory, 'cluster/client.json');
    this.treasuryKeyFile = join(directory, 'cluster/operator/treasury.key');
  }

  /** Starts two zones with `nereid dev`. */
  static startDev(...options: string[]): Promise<TestCluster> {
    const interval = options.includes('--block-interval') ? [] : ['--block-interval', '500ms'];
    return TestCluster.#start((cluster) => cluster.#runDev(...interval, ...options));
  }

  /** Resumes an archive of test-vectors/released, on a loopback address whose ports are free. */
  static startReleased(archiveName: string): Promise<TestCluster> {
    return TestCluster.#start(async (cluster) => {
      const archive = join(REPOSITORY_ROOT, `test-vectors/released/${archiveName}.zip`);
      await promisify(execFile)('unzip', ['-q', archive], { cwd: cluster.directory });
      const host = `${chooseLoopbackSubnet()}.1`;
      for (const path of await readdir(cluster.directory, { recursive: true })) {
        if (!path.endsWith('client.json')) continue;
        const file = join(cluster.directory, path);
        await writeFile(file, (await readFile(file, 'utf8')).replaceAll('127.0.0.1', host));
      }
      await cluster.#runDev();
    });
  }

  async #runDev(...options: string[]): Promise<void> {
    this.#environment.NEREID_CLUSTER = 'cluster/cluster.json';
    const launcher = this.startCli('dev', '--data-dir', 'cluster', '--json', ...options);
    this.devOutput = launcher.stdout;
    const manifestFile = join(this.directory, 'cluster/cluster.json');
    await waitUntil(manifestFile, () => {
      if (launcher.exitCode !== null) throw new Error(`nereid dev exited with ${launcher.exitCode}`);
      return existsSync(manifestFile);
    });
    this.nodes = (JSON.parse(await readFile(manifestFile, 'utf8')) as { nodes: ClusterNode[] }).nodes;
    await this.#readClientFile();
  }

  /**
   * Starts a network as an operator does: `nereid init`, then `nereid node` on each host. It has TLS and a
   * gateway. With `usesZoneServers`, three processes run all replicas.
   */
  static startDeployment(
    zoneCount: number,
    { usesZoneServers = false, blockIntervalMillis = 250 } = {},
  ): Promise<TestCluster> {
    return TestCluster.#start(async (cluster) => {
      cluster.#environment.NEREID_PASSPHRASE = PASSPHRASE;
      const subnet = chooseLoopbackSubnet();
      const listMachines = (...hosts: number[]) => hosts.map((host) => ({ host: `${subnet}.${host}` }));
      const topology = {
        name: 'test',
        currency: { code: 'USD', decimals: 2 },
        treasury_balance: 100_000_000_000,
        bond: 1_000_000_000,
        block_interval_millis: blockIntervalMillis,
        challenge_window: 60,
        fallback_window: 120,
        https_on_loopback: true,
        ledger: listMachines(1)[0],
        watchtowers: listMachines(2, 3, 4),
        gateways: listMachines(8),
        ...(usesZoneServers
          ? { servers: listMachines(5, 6, 7), zone_count: zoneCount }
          : { zones: Array.from({ length: zoneCount }, () => ({ replicas: listMachines(5, 6, 7) })) }),
      };
      await writeFile(join(cluster.directory, 'topology.json'), JSON.stringify(topology));
      await cluster.runCli('init', '--output', 'cluster');
      await cluster.#readClientFile();
      // A zone server requires a heap limit for the channel limit of all its zones, but commits little of it.
      const heapLimit = usesZoneServers ? '' : '-Xmx1600m';
      cluster.#environment.NEREID_JAVA_OPTIONS = `-Xms64m ${heapLimit} -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1`;
      await cluster.startAddedNodes();
      for (let zone = 0; zone < zoneCount; zone++)
        await cluster.#waitForLeaderAmong(cluster.clientJson.topology.nodes, zone);
    });
  }

  static async #start(launch: (cluster: TestCluster) => Promise<void>): Promise<TestCluster> {
    const cluster = new TestCluster(await mkdtemp(join(tmpdir(), 'nereid-typescript-')));
    try {
      await launch(cluster);
      return cluster;
    } catch (error) {
      await cluster.stop();
      throw error;
    }
  }

  /** Runs `nereid` in the cluster's directory, and returns its standard output. */
  async runCli(...args: string[]): Promise<string> {
    return (await promisify(execFile)(LAUNCHER, args, { cwd: this.directory, env: this.#environment }))
      .stdout;
  }

  /** Starts a `nereid` command that `stop` ends. It blocks if it prints much and nobody reads. */
  startCli(...args: string[]): ChildProcess {
    return this.#startProcess([LAUNCHER, ...args], 'inherit');
  }

  /** Starts the nodes that the operator's topology has gained. `clientJson` stays the first one. */
  async startAddedNodes(): Promise<void> {
    const { topology } = JSON.parse(await readFile(this.clientFile, 'utf8')) as ClientJson;
    const urlsByProcess = new Map(topology.nodes.map(({ name, server, url }) => [server ?? name, url]));
    const added = [...urlsByProcess]
      .filter(([name]) => !this.nodes.some((node) => node.name === name))
      .map(([name, url]): ClusterNode => ({
        name,
        url,
        pid: 0,
        command: [LAUNCHER, 'node', '--config', `cluster/nodes/${name}`],
      }));
    this.nodes.push(...added);
    await Promise.all(added.map((node) => this.startNode(node)));
  }

  /** Starts a node that is not running, and waits until it is ready. */
  async startNode(node: ClusterNode): Promise<void> {
    const child = this.#startProcess(node.command, 'pipe');
    let log = '';
    child.stderr?.on('data', (chunk: Buffer) => (log = (log + chunk.toString()).slice(-2000)));
    node.pid = child.pid as number;
    await waitUntil(`${node.name} to be ready`, () => {
      if (child.exitCode !== null) throw new Error(`${node.name} exited with ${child.exitCode}: ${log}`);
      return this.#fetchJson(node, '/v1/ready');
    });
  }

  async restartNode(node: ClusterNode): Promise<void> {
    const child = this.#children.find(({ pid }) => pid === node.pid);
    if (child?.kill()) await once(child, 'exit');
    await this.startNode(node);
  }

  listReplicas(zone: number): ClusterNode[] {
    return selectReplicas(this.nodes, zone);
  }

  signalZone(zone: number, signal: NodeJS.Signals): void {
    this.#signalNodes(this.listReplicas(zone), signal);
  }

  signalWatchtowers(signal: NodeJS.Signals): void {
    this.#signalNodes(
      this.nodes.filter(({ name }) => name.startsWith('watchtower-')),
      signal,
    );
  }

  #signalNodes(nodes: readonly ClusterNode[], signal: NodeJS.Signals): void {
    for (const { name, pid, log } of nodes) {
      try {
        process.kill(pid, signal);
      } catch (cause) {
        const logTail = log === undefined ? '' : readFileSync(log, 'utf8').slice(-4000);
        throw new Error(`${name} exited before ${signal}. Its log ends with:\n${logTail}`, { cause });
      }
    }
  }

  waitForLeader(zone: number): Promise<ClusterNode> {
    return this.#waitForLeaderAmong(this.nodes, zone);
  }

  #waitForLeaderAmong<N extends NodeUrl>(nodes: readonly N[], zone: number): Promise<N> {
    return waitUntil(`a leader of zone ${zone}`, async () => {
      const replicas = selectReplicas(nodes, zone);
      const statuses = await Promise.all(replicas.map((node) => this.#fetchJson(node, '/v1/status')));
      return replicas.find((_, index) => statuses[index]?.leader);
    });
  }

  /** Starts `operation`, kills the zone's leader at once, and restarts it when `operation` is done. */
  async runWithLeaderKilled<T>(zone: number, operation: () => Promise<T>): Promise<T> {
    const leader = await this.waitForLeader(zone);
    const result = operation();
    process.kill(leader.pid, 'SIGKILL');
    try {
      return await result;
    } finally {
      await this.startNode(leader);
    }
  }

  async stop(): Promise<void> {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(
      running.map((child) => {
        child.kill();
        // A paused process handles no signal.
        child.kill('SIGCONT');
        return once(child, 'exit');
      }),
    );
    await rm(this.directory, { recursive: true, force: true });
  }

  async #readClientFile(): Promise<void> {
    this.clientJson = JSON.parse(await readFile(this.clientFile, 'utf8')) as ClientJson;
    this.#fetch = createFetch(this.clientJson.ca_certificate);
  }

  async #fetchJson({ url }: NodeUrl, path: string): Promise<{ leader?: boolean } | undefined> {
    const deadline = new Deadline(2000);
    try {
      const init = { method: 'GET', headers: {}, signal: deadline.signal, redirect: 'error' } as const;
      const body = await collectChunks(readBody(url, await this.#fetch(url + path, init), deadline));
      return JSON.parse(Buffer.from(body).toString()) as object;
    } catch {
      return undefined;
    } finally {
      deadline.dispose();
    }
  }

  #startProcess([command, ...args]: ClusterNode['command'], stderr: 'inherit' | 'pipe'): ChildProcess {
    const child = spawn(command, args, {
      cwd: this.directory,
      env: this.#environment,
      stdio: ['ignore', stderr === 'inherit' ? 'pipe' : 'ignore', stderr],
    });
    this.#children.push(child);
    return child;
  }
}

/** Returns `clientJson` with the URL of each node and gateway replaced. */
export function mapUrls(clientJson: ClientJson, mapUrl: (url: string) => string): ClientJson {
  const { nodes, gateways } = clientJson.topology;
  const topology = {
    ...clientJson.topology,
    nodes: nodes.map((node) => ({ ...node, url: mapUrl(node.url) })),
    gateways: gateways?.map(({ url, stream_url }) => ({ url: mapUrl(url), stream_url: mapUrl(stream_url) })),
  };
  return { ...clientJson, topology };
}

export function listUrls(clientJson: ClientJson): string[] {
  const urls = new Set<string>();
  mapUrls(clientJson, (url) => (urls.add(url), url));
  return [...urls];
}
