// Runs the table of test/scenarios with each SDK, and random sequences with every pair of SDKs.
// SCENARIO_SEEDS=FIRST-LAST chooses the random sequences, and SCENARIO_SDKS=java,typescript the SDKs.
import { availableParallelism } from 'node:os';
import { after, describe, test } from 'node:test';
import { loadClient, loadKey } from '../../src/node/index.js';
import type { Sdk } from '../scenarios/driver-process.js';
import { generateScenario } from '../scenarios/random-scenario.js';
import { type ScenarioContext, ScenarioRun } from '../scenarios/scenario-run.js';
import type { ClusterEvent, Scenario } from '../scenarios/steps.js';
import { CLUSTER_SCENARIOS, DEVICE_SCENARIOS, LOST_ZONE } from '../scenarios/table.js';
import { TestCluster } from '../support/test-cluster.js';

const SDKS = (process.env.SCENARIO_SDKS ?? 'typescript,java').split(',') as Sdk[];
const [FIRST_SEED = 1, LAST_SEED = FIRST_SEED] = (process.env.SCENARIO_SEEDS ?? '1-4').split('-').map(Number);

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

describe('faults of a device', { concurrency: Math.min(Math.max(availableParallelism() >> 2, 2), 8) }, () => {
  for (const scenario of DEVICE_SCENARIOS) {
    for (const sdk of SDKS)
      test(`${sdk}: ${scenario.name}`, () => runScenario(scenario, { chooseSdk: () => sdk }));
  }
  for (let seed = FIRST_SEED; seed <= LAST_SEED; seed++) {
    const phone = SDKS[seed % SDKS.length] as Sdk;
    const tablet = SDKS[(seed >> 1) % SDKS.length] as Sdk;
    const scenario = generateScenario(seed);
    test(`${phone} and ${tablet}: ${scenario.name}`, () =>
      runScenario(scenario, { chooseSdk: (name) => (name === 'phone' ? phone : tablet) }));
  }
});

for (const [index, scenarios] of CLUSTER_SCENARIOS.entries()) {
  describe(`event ${index + 1} of the cluster`, { concurrency: true }, () => {
    /** Each resolves when its run has reached the event, or has failed before it. */
    const arrivals: Promise<void>[] = [];
    let eventResult: Promise<unknown> | undefined;
    for (const scenario of scenarios) {
      for (const sdk of SDKS) {
        test(`${sdk}: ${scenario.name}`, () => {
          let arrive!: () => void;
          arrivals.push(new Promise((resolve) => (arrive = resolve)));
          const waitForEvent = async (event: ClusterEvent) => {
            arrive();
            await (eventResult ??= Promise.all(arrivals).then(EVENTS[event]));
          };
          return runScenario(scenario, { chooseSdk: () => sdk, waitForEvent }).finally(arrive);
        });
      }
    }
  });
}
