import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { AuditProof } from '@nereid/sdk';
import { formatDecimal, formatDuration, formatShortDecimal } from '../src/format.js';
import type { NodeReport, Overview, Problem } from '../src/model/api.js';
import { listAuditDelays } from '../src/model/audit-delay.js';
import { assessNetwork, assessZones } from '../src/model/health.js';
import { extractFlows, netPairs, subtractFlows, summarizeNetting } from '../src/model/netting.js';

test('netting cancels pairs, then cycles', () => {
  const flows = [
    [0n, 10n, 0n],
    [4n, 0n, 6n],
    [5n, 0n, 0n],
  ];
  const { gross, bilateral, multilateral } = summarizeNetting(flows);
  assert.deepEqual([gross, bilateral, multilateral], [25n, 17n, 1n]);
  assert.deepEqual(netPairs(flows), [
    [0n, 6n, 0n],
    [0n, 0n, 6n],
    [5n, 0n, 0n],
  ]);
  assert.equal(summarizeNetting(subtractFlows(flows, flows)).gross, 0n);
});

test('a payment that the ledger delivered is a flow, and a lost zone keeps the flows that its peers received', () => {
  const peers = [{}, { sentAmount: 700n, receivedAmount: 40n }];
  const proof = {
    zones: [{ position: { type: 'latest_block', books: { peers } } }, { position: { type: 'no_block' } }],
    ledger: {
      summary: {
        zones: [
          { reclaimed: [{ recipientZone: 1, amount: 500n }] },
          { reclaimed: [{ recipientZone: 0, amount: 2n }] },
        ],
      },
    },
  };
  assert.deepEqual(extractFlows(proof as unknown as AuditProof), [
    [0n, 700n],
    [42n, 0n],
  ]);
});

test('amounts stay exact above 2^53', () => {
  const currency = { code: 'USD', decimals: 2 };
  assert.equal(formatDecimal(-(2n ** 63n) + 1n, currency), '-92,233,720,368,547,758.07');
  assert.equal(formatDecimal(-5n, currency), '-0.05');
  assert.deepEqual(
    [4n, 123_456n].map((amount) => formatShortDecimal(amount, currency)),
    ['0.04', '1.2K'],
  );
});

test('a duration uses the largest unit that fits twice', () => {
  assert.deepEqual([119, 120, 7200, 365 * 86_400].map(formatDuration), ['119 s', '2 min', '2 h', '365 d']);
});

for (const [description, missing, blockIntervalMillis, now, expected] of [
  ['is current after many short blocks', [], 100, 5000, []],
  ['is current after a few long blocks', [], 600_000, 1_200_000, []],
  ['is behind once its ledger has stopped', [], 2000, 110_000, ['its cut is 110 s old']],
  [
    'is not current if it is dated in the future',
    [],
    2000,
    -110_000,
    ["its cut is 110 s ahead of the console's clock"],
  ],
  ['is behind if its watchtower says so', ['zone 1 is silent'], 2000, 0, ['zone 1 is silent']],
] as const) {
  test(`an audit ${description}`, () => {
    assert.deepEqual(listAuditDelays({ time: new Date(0) }, missing, { blockIntervalMillis }, now), expected);
  });
}

function createOverview(unreachableNames: string[]): Overview {
  const nodes: NodeReport[] = [0, 1, 2].flatMap((index): NodeReport[] => [
    {
      name: `zone-0-${index}`,
      gauges: {
        nereid_zone_serving: index === 0 ? 1 : 0,
        nereid_zone_height: 10 - index,
        nereid_zone_released_height: 7,
      },
    },
    { name: `watchtower-${index}`, gauges: {} },
  ]);
  return {
    time: '0',
    problems: unreachableNames.map((node): Problem => ({
      node,
      check: 'unreachable',
      disqualifying: true,
      message: 'refused',
    })),
    warnings: [],
    sealedZones: [],
    zoneWatchtowers: [['watchtower-0', 'watchtower-1', 'watchtower-2']],
    nodes: [{ name: 'ledger', gauges: {} }, { name: 'gateway-0', gauges: {} }, ...nodes].map((node) =>
      unreachableNames.includes(node.name) ? { name: node.name, error: 'refused', gauges: {} } : node,
    ),
    zones: [{ final_rate: 0, refused_rate: 0, overloaded_rate: 0 }],
    history: [],
  };
}

for (const [unreachableNames, expectedZone, expectedNetwork, expectedLag] of [
  [[], 'Healthy', 'All zones healthy', 2],
  [['zone-0-2'], 'Replica down', '1 of 1 zones degraded', 1],
  [['zone-0-0'], 'No leader', '1 of 1 zones critical', undefined],
  [['watchtower-0'], 'Watchtower down', '1 of 1 zones degraded', 2],
  [['watchtower-0', 'watchtower-1', 'zone-0-1'], 'No watchtower quorum', '1 of 1 zones critical', 2],
  [['gateway-0'], 'Healthy', 'No gateway works', 2],
  [['ledger'], 'Healthy', 'Ledger unreachable', 2],
] as const) {
  test(`without [${unreachableNames.join(', ')}] the zone's status is ${expectedZone}`, () => {
    const overview = createOverview([...unreachableNames]);
    const [zone] = assessZones(overview);
    assert.deepEqual(
      [zone?.status.label, assessNetwork(overview).label, zone?.replicaLag],
      [expectedZone, expectedNetwork, expectedLag],
    );
  });
}

test('a lost copy of the ledger is critical only without a leader', () => {
  const overview = createOverview(['ledger']);
  const assessWithLeaderGauge = (nereid_ledger_leader: number) =>
    assessNetwork({
      ...overview,
      nodes: [...overview.nodes, { name: 'ledger-1', gauges: { nereid_ledger_leader } }],
    }).tone;
  assert.deepEqual([assessWithLeaderGauge(1), assessWithLeaderGauge(0)], ['warning', 'critical']);
});
