import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';

/** A modal dialog, which is open for as long as it is rendered. */
export function Dialog({
  title,
  onClose,
  children,
}: {
  title: string;
  onClose: () => void;
  children: ComponentChildren;
}) {
  const element = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => element.current?.showModal(), []);
  return (
    <dialog ref={element} aria-label={title} onClose={onClose}>
      <div class="card">
        <div class="row spread">
          <h2>{title}</h2>
          {/* The second click of the double click that opened the dialog may land here. */}
          <button onClick={(event) => event.detail > 1 || element.current?.close()}>Close</button>
        </div>
        {children}
      </div>
    </dialog>
  );
}
