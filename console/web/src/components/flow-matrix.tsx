import type { Currency } from '@nereid/sdk';
import { formatMoney } from '../format.js';
import { computeFraction, findMaximum, type Flows } from '../model/netting.js';

const SIZE = 600;
const MARGIN = 26;
const MAX_LABEL_COUNT = 24;

/** A heat map with a row per sending zone and a column per receiving zone. */
export function FlowMatrix({ flows, currency }: { flows: Flows; currency: Currency }) {
  const cellSize = (SIZE - MARGIN) / flows.length;
  const gap = cellSize / 16;
  const maximum = findMaximum(flows.flat());
  const labelStep = Math.ceil(flows.length / MAX_LABEL_COUNT);
  const getCenter = (zone: number) => MARGIN + (zone + 0.5) * cellSize;
  return (
    <svg class="matrix" viewBox={`0 0 ${SIZE} ${SIZE}`} role="img" aria-label="Flows between zones">
      {flows.map((row, sender) => (
        <g>
          {sender % labelStep === 0 && (
            <g text-anchor="middle">
              <text x={MARGIN / 2} y={getCenter(sender) + 4}>
                {sender}
              </text>
              <text x={getCenter(sender)} y={MARGIN - 8}>
                {sender}
              </text>
            </g>
          )}
          {row.map(
            (amount, recipient) =>
              sender !== recipient && (
                // The square root keeps ordinary links visible beside a hot zone's.
                <rect
                  x={MARGIN + recipient * cellSize}
                  y={MARGIN + sender * cellSize}
                  width={cellSize - gap}
                  height={cellSize - gap}
                  rx={gap}
                  fill-opacity={0.05 + 0.95 * Math.sqrt(computeFraction(amount, maximum))}
                >
                  <title>{`Zone ${sender} to zone ${recipient}: ${formatMoney(amount, currency)}`}</title>
                </rect>
              ),
          )}
        </g>
      ))}
    </svg>
  );
}
