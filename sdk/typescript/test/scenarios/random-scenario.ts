import { createHash } from 'node:crypto';
import { FAULTS } from './fault-proxy.js';
import { type ClusterEvent, INITIAL_BALANCE, type Scenario, type Step } from './steps.js';
import { LOST_ZONE } from './table.js';

const STEP_COUNT = 40;

/** Returns a function that draws an index below `count`, in a sequence that only `seed` determines. */
export function createRandom(seed: number | string): (count: number) => number {
  let drawCount = 0;
  return (count) => createHash('sha256').update(`${seed}:${drawCount++}`).digest().readUInt32BE() % count;
}

/** Returns a sequence of faults and calls on two devices, which only `seed` determines. */
export function generateScenario(seed: number): Scenario {
  return { name: `random sequence ${seed}`, steps: generateSteps(String(seed), STEP_COUNT) };
}

/** Like `generateScenario`, with `transition` in the middle. Both halves use the same references. */
export function generateTransitionScenario(seed: number, transition: ClusterEvent | 'move'): Scenario {
  const isMoved = transition !== 'rotate-key';
  const move: Step[] = [
    { do: 'exit' },
    { do: 'choose-zone', zone: 1, on: 'new-phone' },
    { do: 'choose-zone', zone: 1, on: 'new-tablet' },
    { do: 'deposit', reference: 'payout', amount: INITIAL_BALANCE / 2, from: 'account', on: 'new-phone' },
  ];
  return {
    name: `random sequence ${seed} with ${transition}`,
    ownerZone: transition === 'lose-zone' ? LOST_ZONE : 0,
    steps: [
      ...generateSteps(`${seed}:before-${transition}`, STEP_COUNT / 2),
      ...(transition === 'move' ? [] : [{ do: 'wait-for-event' } as const]),
      ...(isMoved ? move : []),
      ...generateSteps(`${seed}:after-${transition}`, STEP_COUNT / 2, isMoved ? 'new-' : ''),
    ],
  };
}

function generateSteps(seed: string, stepCount: number, devicePrefix = ''): Step[] {
  const chooseIndex = createRandom(seed);
  const choose = <T>(values: readonly T[]): T => values[chooseIndex(values.length)] as T;
  const steps: Step[] = [];
  for (let index = 0; index < stepCount; index++) {
    const on = devicePrefix + choose(['phone', 'phone', 'tablet']);
    // Neighbouring steps share a few references, so that most calls concern a payment in doubt.
    const reference = `order-${(index >> 2) + choose([0, 1])}`;
    const payment: Step = { do: 'pay', reference };
    const getPayment: Step = { do: 'get-payment', reference };
    const injectFault = (then?: 'abort' | 'kill'): Step => ({
      ...payment,
      inject: { fault: choose(FAULTS), at: choose(['read', 'submission', 'submission'] as const), then },
    });
    const choices: Step[][] = [
      [payment],
      [injectFault()],
      [injectFault('abort')],
      [injectFault('abort'), getPayment],
      [injectFault('kill')],
      [{ ...payment, inject: { fault: 'delay-request', at: 'submission', then: 'abort' } }],
      [getPayment],
      [{ do: 'get-balance' }],
      [{ do: 'release-requests' }, getPayment],
      [
        { do: 'set-online', isOnline: false },
        choose([payment, getPayment]),
        { do: 'set-online', isOnline: true },
      ],
      [{ do: 'set-disk-full', isFull: true }, payment, { do: 'kill' }],
      [{ do: 'kill', clockOffsetMillis: choose([0, -3_600_000, 3_600_000]) }],
      [{ do: choose(['back-up', 'restore-backup'] as const) }],
    ];
    steps.push(...choose(choices).map((step) => ({ ...step, on })));
  }
  return steps;
}
