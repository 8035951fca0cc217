import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { REPOSITORY_ROOT } from './fixtures.js';

const LAUNCHER = join(REPOSITORY_ROOT, 'nereid');
const WAIT_TIMEOUT_MILLIS = 600_000;

interface ClusterNode {
  readonly name: string;
  readonly zone?: number;
  readonly url: string;
  readonly command: [string, ...string[]];
  pid: number;
}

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

async function fetchStatus(node: ClusterNode): Promise<{ leader?: boolean; caught_up?: boolean }> {
  try {
    const response = await fetch(`${node.url}/v1/status`, { signal: AbortSignal.timeout(2000) });
    return (await response.json()) as object;
  } catch {
    return {};
  }
}

/** A two-zone `nereid dev` cluster of real processes in a temporary directory. */
export class DevCluster {
  readonly clientFile: string;
  readonly treasuryKeyFile: string;
  readonly #children: ChildProcess[] = [];
  #nodes: ClusterNode[] = [];

  private constructor(readonly directory: string) {
    this.clientFile = join(directory, 'cluster/client.json');
    this.treasuryKeyFile = join(directory, 'cluster/operator/treasury.key');
  }

  static async start(): Promise<DevCluster> {
    const cluster = new DevCluster(await mkdtemp(join(tmpdir(), 'nereid-typescript-')));
    try {
      const launcher = cluster.startCli('dev', '--data-dir', 'cluster', '--block-interval', '500ms');
      const manifestFile = join(cluster.directory, 'cluster/cluster.json');
      await waitUntil(manifestFile, () => {
        if (launcher.exitCode !== null) throw new Error(`nereid dev exited with ${launcher.exitCode}`);
        return existsSync(manifestFile);
      });
      cluster.#nodes = (JSON.parse(await readFile(manifestFile, 'utf8')) as { nodes: ClusterNode[] }).nodes;
      return cluster;
    } catch (error) {
      await cluster.stop();
      throw error;
    }
  }

  /** Runs `nereid` in the cluster's directory, and returns its standard output. */
  async runCli(...args: string[]): Promise<string> {
    const env = { ...process.env, NEREID_CLUSTER: 'cluster/cluster.json' };
    return (await promisify(execFile)(LAUNCHER, args, { cwd: this.directory, env })).stdout;
  }

  /** Starts a `nereid` command that `stop` ends. */
  startCli(...args: string[]): ChildProcess {
    return this.#startProcess([LAUNCHER, ...args], 'inherit');
  }

  listReplicas(zone: number): ClusterNode[] {
    return this.#nodes.filter((node) => node.zone === zone);
  }

  waitForLeader(zone: number): Promise<ClusterNode> {
    return waitUntil(`a leader of zone ${zone}`, async () => {
      const replicas = this.listReplicas(zone);
      const statuses = await Promise.all(replicas.map(fetchStatus));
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
      leader.pid = this.#startProcess(leader.command, 'ignore').pid as number;
      await waitUntil(`${leader.name} to catch up`, async () => (await fetchStatus(leader)).caught_up);
    }
  }

  async stop(): Promise<void> {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(
      running.map((child) => {
        child.kill();
        return once(child, 'exit');
      }),
    );
    await rm(this.directory, { recursive: true, force: true });
  }

  #startProcess([command, ...args]: ClusterNode['command'], stderr: 'inherit' | 'ignore'): ChildProcess {
    const child = spawn(command, args, { cwd: this.directory, stdio: ['ignore', 'ignore', stderr] });
    this.#children.push(child);
    return child;
  }
}
