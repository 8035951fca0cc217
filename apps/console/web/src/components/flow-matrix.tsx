import type { Currency } from '@nereid/sdk';
import { formatMoney, formatShortDecimal } from '../format.js';
import { computeFraction, findMaximum, type Flows } from '../model/netting.js';

const SIZE = 600;
const MARGIN = 26;
const MAX_CELL_SIZE = 120;
const MAX_LABEL_COUNT = 24;
const MIN_LABELED_CELL_SIZE = 56;

/** A heat map with a row per sending zone and a column per receiving zone. */
export function FlowMatrix({ flows, currency }: { flows: Flows; currency: Currency }) {
  const cellSize = Math.min(MAX_CELL_SIZE, (SIZE - MARGIN) / flows.length);
  const gap = Math.min(4, cellSize / 12);
  const maximum = findMaximum(flows.flat());
  const labelStep = Math.ceil(flows.length / MAX_LABEL_COUNT);
  const hasValues = cellSize >= MIN_LABELED_CELL_SIZE;
  const getOffset = (zone: number) => MARGIN + zone * cellSize;
  const center = (cellSize - gap) / 2;
  // The square root keeps ordinary links visible beside a hot zone's. Values need a light background.
  const getOpacity = (amount: bigint) =>
    0.05 + (hasValues ? 0.5 : 0.95) * Math.sqrt(computeFraction(amount, maximum));
  const renderCell = (sender: number, recipient: number, amount: bigint) => (
    <g transform={`translate(${getOffset(recipient)} ${getOffset(sender)})`}>
      <title>{`Zone ${sender} to zone ${recipient}: ${formatMoney(amount, currency)}`}</title>
      <rect width={cellSize - gap} height={cellSize - gap} rx={gap} fill-opacity={getOpacity(amount)} />
      {hasValues && (
        <text class="value" x={center} y={center + 5}>
          {formatShortDecimal(amount, currency)}
        </text>
      )}
    </g>
  );
  return (
    <svg
      class="matrix"
      viewBox={`0 0 ${SIZE} ${getOffset(flows.length)}`}
      role="img"
      aria-label="Flows between zones"
      text-anchor="middle"
    >
      {flows.map((row, sender) => (
        <g>
          {sender % labelStep === 0 && (
            <text x={MARGIN / 2} y={getOffset(sender) + center + 4}>
              {sender}
            </text>
          )}
          {sender % labelStep === 0 && (
            <text x={getOffset(sender) + center} y={MARGIN - 8}>
              {sender}
            </text>
          )}
          {row.map((amount, recipient) => sender !== recipient && renderCell(sender, recipient, amount))}
        </g>
      ))}
    </svg>
  );
}
