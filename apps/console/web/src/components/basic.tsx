import type { ComponentChildren } from 'preact';
import type { Action } from '../hooks.js';

export type Tone = 'primary' | 'secondary' | 'good' | 'warning' | 'critical' | 'neutral';

export function Card({
  title,
  aside,
  children,
}: {
  title: string;
  aside?: ComponentChildren;
  children: ComponentChildren;
}) {
  return (
    <section class="card" aria-label={title}>
      <div class="row spread">
        <h2>{title}</h2>
        <div class="row muted">{aside}</div>
      </div>
      {children}
    </section>
  );
}

/** A long value gets a smaller font, since it must not break inside its digits. */
export function Stat({ label, value, detail }: { label: string; value: string; detail: string }) {
  return (
    <section class="card stat" aria-label={label}>
      <span class="muted">{label}</span>
      <strong style={{ '--length': value.length }}>{value}</strong>
      <span class="muted">{detail}</span>
    </section>
  );
}

export function Badge({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return (
    <span class={`badge ${tone}`}>
      <span class="dot" />
      {children}
    </span>
  );
}

export function Dot({ tone, label }: { tone: Tone; label: string }) {
  return <span class={`dot ${tone}`} role="img" title={label} aria-label={label} />;
}

export function Legend({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return (
    <span>
      <span class={`dot ${tone}`} /> {children}
    </span>
  );
}

export function Notice({
  tone,
  title,
  children,
}: {
  tone: Tone;
  title: string;
  children?: ComponentChildren;
}) {
  return (
    <p class={`notice ${tone}`} role={tone === 'critical' ? 'alert' : 'status'}>
      <strong>{title}</strong> {children}
    </p>
  );
}

export function ErrorNotice({ error }: { error: string | undefined }) {
  return error === undefined ? null : (
    <Notice tone="critical" title="Error:">
      {error}
    </Notice>
  );
}

/** It is never `disabled`, which would take the keyboard's focus from it. */
export function ActionButton({
  action,
  isPrimary = false,
  isDisabled = false,
  children,
}: {
  action: Action<unknown>;
  isPrimary?: boolean;
  isDisabled?: boolean;
  children: ComponentChildren;
}) {
  return (
    <button
      class={isPrimary ? 'primary' : undefined}
      aria-disabled={isDisabled || action.isRunning}
      // The page can move between the clicks of a double click, so the second may hit another button.
      onClick={(event) => isDisabled || event.detail > 1 || action.start()}
    >
      {children}
    </button>
  );
}

export function Bar({ tone, fraction }: { tone: Tone; fraction: number }) {
  return (
    <span class={`bar ${tone}`}>
      <span style={{ width: `${100 * Math.min(1, Math.max(0, fraction))}%` }} />
    </span>
  );
}

export function Details({ entries }: { entries: Record<string, ComponentChildren> }) {
  return <dl>{Object.entries(entries).flatMap(([term, value]) => [<dt>{term}</dt>, <dd>{value}</dd>])}</dl>;
}

export function TextField({
  label,
  value,
  onChange,
}: {
  label: string;
  value: string;
  onChange: (value: string) => void;
}) {
  return (
    <label>
      {label}
      <input
        type="text"
        autocomplete="off"
        spellcheck={false}
        value={value}
        onInput={(event) => onChange(event.currentTarget.value)}
      />
    </label>
  );
}
