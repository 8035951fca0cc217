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
  hasRowLabels = false,
}: {
  columns: readonly Column<Row>[];
  rows: readonly Row[];
  emptyText?: string;
  /** On a phone, each row wraps instead of scrolling sideways. */
  isStackable?: boolean;
  /** The same, with its column's title before each cell. */
  hasRowLabels?: boolean;
}) {
  if (rows.length === 0) return <p class="muted">{emptyText}</p>;
  return (
    <div class={isStackable || hasRowLabels ? 'scroll stackable' : 'scroll'}>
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
              {columns.map(({ title, kind, renderCell }) => (
                <td class={kind} data-label={hasRowLabels ? title : undefined}>
                  {renderCell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

/** It stays after the last page, and so keeps the keyboard's focus. */
export function ShowOlderButton({ hasMore, onClick }: { hasMore: boolean; onClick: () => void }) {
  return (
    <button aria-disabled={!hasMore} onClick={() => hasMore && onClick()}>
      Show older
    </button>
  );
}
