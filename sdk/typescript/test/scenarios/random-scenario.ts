import { createHash } from 'node:crypto';
import { FAULTS } from './fault-proxy.js';
import type { Scenario, Step } from './steps.js';

const STEP_COUNT = 40;

/** Returns a sequence of faults and calls on two devices, which only `seed` determines. */
export function generateScenario(seed: number): Scenario {
  let drawCount = 0;
  const choose = <T>(values: readonly T[]): T =>
    values[
      createHash('sha256').update(`${seed}:${drawCount++}`).digest().readUInt32BE() % values.length
    ] as T;
  const steps: Step[] = [];
  for (let index = 0; index < STEP_COUNT; index++) {
    const on = choose(['phone', 'phone', 'tablet']);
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
  return { name: `random sequence ${seed}`, steps };
}
