import type { ComponentChildren } from 'preact';

export interface Column<Row> {
  readonly title: string;
  readonly hint?: string;
  readonly kind?: 'numeric' | 'wide' | 'wrap';
  readonly renderCell: (row: Row) => ComponentChildren;
}

export function Table<Row>({
  columns,
  rows,
  emptyText,
  isStackable = false,
}: {
  columns: readonly Column<Row>[];
  rows: readonly Row[];
  emptyText?: string;
  /** On a phone, each row wraps instead of scrolling sideways. */
  isStackable?: boolean;
}) {
  if (rows.length === 0) return <p class="muted">{emptyText}</p>;
  return (
    <div class={isStackable ? 'scroll stackable' : 'scroll'}>
      <table>
        <thead>
          <tr>
            {columns.map(({ title, hint, kind }) => (
              <th class={kind} title={hint} scope="col">
                {title}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {columns.map(({ kind, renderCell }) => (
                <td class={kind}>{renderCell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
