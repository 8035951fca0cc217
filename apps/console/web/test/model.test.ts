import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatDecimal, formatDuration } from '../src/format.js';
import type { NodeReport, Overview } from '../src/model/api.js';
import { findAuditDelay } from '../src/model/audit-delay.js';
import { assessNetwork, assessZones } from '../src/model/health.js';
import { netPairs, subtractFlows, summarizeNetting } from '../src/model/netting.js';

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

test('amounts stay exact above 2^53', () => {
  const currency = { code: 'USD', decimals: 2 };
  assert.equal(formatDecimal(-(2n ** 63n) + 1n, currency), '-92,233,720,368,547,758.07');
  assert.equal(formatDecimal(-5n, currency), '-0.05');
});

test('a duration uses the largest unit that fits twice', () => {
  assert.deepEqual([119, 120, 7200, 365 * 86_400].map(formatDuration), ['119 s', '2 min', '2 h', '365 d']);
});

for (const [description, missing, head, expectedAge] of [
  ['is current next to the head', [], { height: 102n, time: 4000n }, undefined],
  ['is current after many short blocks', [], { height: 150n, time: 5000n }, undefined],
  ['is current after a few long blocks', [], { height: 102n, time: 1_200_000n }, undefined],
  ['is behind if its watchtower has lost the ledger', [], { height: 1900n, time: 3_600_000n }, 1800n],
  ['is behind if its watchtower says so', ['zone 1 is silent'], undefined, 1n],
] as const) {
  test(`an audit ${description}`, () => {
    const cut = { epoch: 100n, time: new Date(0), ageBlocks: 1n };
    assert.equal(findAuditDelay(cut, missing, head)?.ageBlocks, expectedAge);
  });
}

function createOverview(unreachableNames: string[]): Overview {
  const nodes: NodeReport[] = [0, 1, 2].flatMap((index): NodeReport[] => [
    {
      name: `zone-0-${index}`,
      gauges: {
        nereid_zone_serving: index === 0 ? 1 : 0,
        nereid_zone_caught_up: 1,
        nereid_zone_height: 10 - index,
        nereid_zone_released_height: 7,
      },
    },
    { name: `watchtower-${index}`, gauges: { 'nereid_watchtower_active{zone="0"}': 1 } },
  ]);
  return {
    nodes: [{ name: 'ledger', gauges: {} }, ...nodes].map((node) =>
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
