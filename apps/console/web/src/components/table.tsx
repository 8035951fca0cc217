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
}: {
  columns: readonly Column<Row>[];
  rows: readonly Row[];
  emptyText?: string;
}) {
  if (rows.length === 0) return <p class="muted">{emptyText}</p>;
  return (
    <div class="scroll">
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
