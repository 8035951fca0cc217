// Runs the table of test/scenarios with each SDK, and random sequences with every pair of SDKs.
// SCENARIO_SEEDS=FIRST-LAST chooses the random sequences, and SCENARIO_SDKS=java,typescript the SDKs.
import { availableParallelism } from 'node:os';
import { after, describe, test } from 'node:test';
import { loadClient, loadKey } from '../../src/node/index.js';
import type { Sdk } from '../scenarios/driver-process.js';
import { generateScenario, generateTransitionScenario } from '../scenarios/random-scenario.js';
import { type ScenarioContext, ScenarioRun } from '../scenarios/scenario-run.js';
import type { ClusterEvent, Scenario } from '../scenarios/steps.js';
import { CLUSTER_SCENARIOS, DEVICE_SCENARIOS, LOST_ZONE } from '../scenarios/table.js';
import { TestCluster } from '../support/test-cluster.js';

const SDKS = (process.env.SCENARIO_SDKS ?? 'typescript,java').split(',') as Sdk[];
const [FIRST_SEED = 1, LAST_SEED = FIRST_SEED] = (process.env.SCENARIO_SEEDS ?? '1-4').split('-').map(Number);
const SEEDS = Array.from({ length: LAST_SEED - FIRST_SEED + 1 }, (_, index) => FIRST_SEED + index);
/** The runs that share an event are concurrent, and each has up to four processes. */
const MAX_SEEDS_PER_EVENT = 2;

const cluster = await TestCluster.startDeployment(3);
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });
const treasury = await loadKey(cluster.treasuryKeyFile);

const EVENTS: Record<ClusterEvent, () => unknown> = {
  'rotate-key': () => cluster.runCli('operator', 'rotate-key', '--zone', '0', '--deployment', 'cluster'),
  'lose-zone': () => cluster.signalZone(LOST_ZONE, 'SIGKILL'),
};

function runScenario(
  scenario: Scenario,
  context: Pick<ScenarioContext, 'chooseSdk'> & Partial<ScenarioContext>,
) {
  const waitForEvent = () => Promise.reject(new Error('only CLUSTER_SCENARIOS have events'));
  return new ScenarioRun(scenario, { cluster, nereid, treasury, waitForEvent, ...context }).run();
}

interface ScenarioTest extends Pick<ScenarioContext, 'chooseSdk'> {
  readonly name: string;
  readonly scenario: Scenario;
}

const assignEachSdk = (scenario: Scenario): ScenarioTest[] =>
  SDKS.map((sdk) => ({ name: `${sdk}: ${scenario.name}`, scenario, chooseSdk: () => sdk }));

function assignSdkPair(scenario: Scenario, seed: number): ScenarioTest {
  const phone = SDKS[seed % SDKS.length] as Sdk;
  const tablet = SDKS[(seed >> 1) % SDKS.length] as Sdk;
  const chooseSdk = (deviceName: string) => (deviceName.endsWith('phone') ? phone : tablet);
  return { name: `${phone} and ${tablet}: ${scenario.name}`, scenario, chooseSdk };
}

describe('faults of a device', { concurrency: Math.min(Math.max(availableParallelism() >> 2, 2), 8) }, () => {
  for (const { name, scenario, chooseSdk } of [
    ...DEVICE_SCENARIOS.flatMap(assignEachSdk),
    ...SEEDS.map((seed) => assignSdkPair(generateScenario(seed), seed)),
    ...SEEDS.map((seed) => assignSdkPair(generateTransitionScenario(seed, 'move'), seed)),
  ])
    test(name, () => runScenario(scenario, { chooseSdk }));
});

for (const [event, scenarios] of CLUSTER_SCENARIOS) {
  describe(`the cluster's event ${event}`, { concurrency: true }, () => {
    /** Each resolves when its run has reached the event, or has failed before it. */
    const arrivals: Promise<void>[] = [];
    let eventResult: Promise<unknown> | undefined;
    for (const { name, scenario, chooseSdk } of [
      ...scenarios.flatMap(assignEachSdk),
      ...SEEDS.slice(0, MAX_SEEDS_PER_EVENT).map((seed) =>
        assignSdkPair(generateTransitionScenario(seed, event), seed),
      ),
    ]) {
      test(name, () => {
        let arrive!: () => void;
        arrivals.push(new Promise((resolve) => (arrive = resolve)));
        const waitForEvent = async () => {
          arrive();
          await (eventResult ??= Promise.all(arrivals).then(EVENTS[event]));
        };
        return runScenario(scenario, { chooseSdk, waitForEvent }).finally(arrive);
      });
    }
  });
}
