import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { formatCompact, formatTime } from '../format.js';
import { Card, Legend, type Tone } from './basic.js';

const MARGIN = { left: 40, right: 6, top: 8, bottom: 22 };
const HEIGHT = 180;
const MIN_SPAN_MILLIS = 60_000;
const GRID_STEP_COUNT = 4;

interface Series {
  readonly name: string;
  readonly tone: Tone;
  /** One per time. An undefined value breaks the line. */
  readonly values: readonly (number | undefined)[];
}

interface Props {
  readonly title: string;
  readonly times: readonly number[];
  readonly series: readonly Series[];
  readonly formatValue: (value: number | undefined) => string;
}

/** The legend shows the newest values, or those under the pointer. */
export function LineChart({ title, times, series, formatValue }: Props) {
  const [svgRef, width] = useElementWidth();
  const [pointerX, setPointerX] = useState<number>();
  const endTime = times.at(-1) ?? 0;
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endTime - (times[0] ?? 0));
  const step = roundUpStep(
    Math.max(1, ...series.flatMap(({ values }) => values.map((value) => value ?? 0))) / GRID_STEP_COUNT,
  );
  const getX = (time: number) =>
    width - MARGIN.right - ((endTime - time) / spanMillis) * (width - MARGIN.left - MARGIN.right);
  const getY = (value: number) =>
    HEIGHT - MARGIN.bottom - (value / (GRID_STEP_COUNT * step)) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const createPath = ({ values }: Series) =>
    values
      .map((value, index) => {
        if (value === undefined) return '';
        const point = `${getX(times[index] ?? 0).toFixed(1)},${getY(value).toFixed(1)}`;
        // The segment of zero length draws an isolated sample as a dot.
        return values[index - 1] === undefined ? `M${point}h0` : `L${point}`;
      })
      .join('');
  const selectedIndex = pointerX === undefined ? -1 : times.findIndex((time) => getX(time) >= pointerX);
  const selectedTime = times[selectedIndex];

  const legend = series.map(({ name, tone, values }) => (
    <Legend tone={tone}>
      {name}: {formatValue(values.at(selectedIndex))}
    </Legend>
  ));
  return (
    <Card title={title} aside={legend}>
      <svg
        ref={svgRef}
        class="chart"
        role="img"
        aria-label={title}
        onPointerMove={(event) =>
          setPointerX(event.clientX - event.currentTarget.getBoundingClientRect().left)
        }
        onPointerLeave={() => setPointerX(undefined)}
      >
        {Array.from({ length: GRID_STEP_COUNT + 1 }, (_, index) => (
          <g transform={`translate(0 ${getY(index * step)})`}>
            <line class="gridline" x1={MARGIN.left} x2={width - MARGIN.right} />
            <text x={MARGIN.left - 8} y={4} text-anchor="end">
              {formatCompact(index * step)}
            </text>
          </g>
        ))}
        {(['end', 'middle', 'start'] as const).map((anchor, index) => {
          const time = endTime - (index * spanMillis) / 2;
          return (
            <text x={getX(time)} y={HEIGHT - 4} text-anchor={anchor}>
              {formatTime(time)}
            </text>
          );
        })}
        {selectedTime !== undefined && (
          <path class="line neutral" d={`M${getX(selectedTime)},${MARGIN.top}V${getY(0)}`} />
        )}
        {series.toReversed().map((line) => (
          <path class={`line ${line.tone}`} d={createPath(line)} />
        ))}
      </svg>
    </Card>
  );
}

/** Rounds up to 1, 2, 3 or 5 times a power of ten. */
function roundUpStep(step: number): number {
  const magnitude = 10 ** Math.floor(Math.log10(step));
  return magnitude * ([1, 2, 3, 5].find((factor) => factor * magnitude >= step) ?? 10);
}

function useElementWidth() {
  const ref = useRef<SVGSVGElement>(null);
  const [width, setWidth] = useState(400);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => entry && setWidth(entry.contentRect.width));
    if (ref.current) observer.observe(ref.current);
    return () => observer.disconnect();
  }, []);
  return [ref, width] as const;
}
