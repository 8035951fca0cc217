import { useEffect, useLayoutEffect, useRef, useState } from 'preact/hooks';
import { describeError } from './format.js';

/** The last value that loaded, and the error of the last attempt if that failed. */
export interface Polled<T> {
  readonly value?: T;
  readonly error?: string;
}

/** Calls the latest `load` again `periodMillis` after each call ends. A new `key` discards the value. */
export function usePoll<T>(
  load: () => Promise<T>,
  periodMillis: number,
  key?: string,
  describeFailure = describeError,
): Polled<T> {
  const [state, setState] = useState<Polled<T> & { key?: string }>({});
  const latestLoad = useRef(load);
  latestLoad.current = load;
  useEffect(() => {
    let isActive = true;
    let value: T | undefined;
    let timer: ReturnType<typeof setTimeout>;
    const runAttempt = async () => {
      let error: string | undefined;
      try {
        value = await latestLoad.current();
      } catch (cause) {
        error = describeFailure(cause);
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
  readonly start: () => void;
}

/** Runs `run` on a click, unless it is still running. A change of `input` discards its error. */
export function useAction<T>(
  run: () => Promise<T>,
  describeFailure = describeError,
  input?: string,
): Action<T> {
  const [state, setState] = useState<Polled<T>>({});
  useLayoutEffect(() => setState(({ value }) => ({ value })), [input]);
  // A second click can arrive before the next render.
  const isRunning = useRef(false);
  const finish = (result: Polled<T>) => {
    isRunning.current = false;
    setState(result);
  };
  const start = () => {
    if (isRunning.current) return;
    isRunning.current = true;
    setState({});
    run().then(
      (value) => finish({ value }),
      (error: unknown) => finish({ error: describeFailure(error) }),
    );
  };
  return { ...state, isRunning: isRunning.current, start };
}

/** Like `useState`, for a text that outlives the page and a reload. It is empty at first. */
export function useStoredText(name: string): [string, (text: string) => void] {
  const [text, setText] = useState(() => localStorage.getItem(name) ?? '');
  const storeText = (newText: string) => {
    localStorage.setItem(name, newText);
    setText(newText);
  };
  return [text, storeText];
}
