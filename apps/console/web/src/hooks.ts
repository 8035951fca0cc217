import { useEffect, useState } from 'preact/hooks';
import { describeError } from './format.js';

/** The last value that loaded, and the error of the last attempt if that failed. */
export interface Polled<T> {
  readonly value?: T;
  readonly error?: string;
}

/** Calls `load` again `periodMillis` after each call ends. A new `key` discards the value. */
export function usePoll<T>(load: () => Promise<T>, periodMillis: number, key?: string): Polled<T> {
  const [state, setState] = useState<Polled<T> & { key?: string }>({});
  useEffect(() => {
    let isActive = true;
    let value: T | undefined;
    let timer: ReturnType<typeof setTimeout>;
    const runAttempt = async () => {
      let error: string | undefined;
      try {
        value = await load();
      } catch (cause) {
        error = describeError(cause);
      }
      if (!isActive) return;
      setState({ key, value, error });
      timer = setTimeout(() => void runAttempt(), periodMillis);
    };
    void runAttempt();
    return () => {
      isActive = false;
      clearTimeout(timer);
    };
  }, [key]);
  return state.key === key ? state : {};
}

export interface Action<T> extends Polled<T> {
  readonly isRunning: boolean;
  readonly start: (event: Event) => void;
}

/** Runs `run` on a click or a form submission. */
export function useAction<T>(run: () => Promise<T>): Action<T> {
  const [state, setState] = useState<Omit<Action<T>, 'start'>>({ isRunning: false });
  const start = (event: Event) => {
    event.preventDefault();
    setState({ isRunning: true });
    run().then(
      (value) => setState({ isRunning: false, value }),
      (error: unknown) => setState({ isRunning: false, error: describeError(error) }),
    );
  };
  return { ...state, start };
}
