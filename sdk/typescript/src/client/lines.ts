import { linkSignals } from './deadline.js';
import { ConnectionError } from './http.js';

const MAX_LINE_LENGTH = 1 << 20;
/** About 700 credits. */
const MAX_BUFFERED_LENGTH = 2 << 20;

/**
 * Yields the lines that have arrived since the last batch, and when the last of them did. It reads while
 * the consumer works, since a wallet rewrites its store for each batch, and would fall behind a busy channel
 * with one write for each chunk.
 */
export async function* readLineBatches(
  openChunks: (signal: AbortSignal) => AsyncIterable<Uint8Array>,
  signal: AbortSignal | undefined,
): AsyncGenerator<{ lines: string[]; arrivalTime: number }> {
  const closer = new AbortController();
  const link = linkSignals(signal, closer.signal);
  const buffer = { batches: [] as string[][], length: 0, arrivalTime: 0, isEnded: false };
  // The reader waits only for a full buffer, and the consumer for an empty one, so at most one waits.
  let notifyWaiter: (() => void) | undefined;
  const waitForChange = () => new Promise<void>((resolve) => (notifyWaiter = resolve));
  const fillBuffer = async () => {
    for await (const lines of splitLines(openChunks(link.signal))) {
      if (closer.signal.aborted) return;
      if (lines.length > 0 || buffer.batches.length === 0) buffer.batches.push(lines);
      for (const line of lines) buffer.length += line.length;
      if (lines.length > 0) buffer.arrivalTime = performance.now();
      notifyWaiter?.();
      if (buffer.length >= MAX_BUFFERED_LENGTH) await waitForChange();
    }
  };
  const reading = fillBuffer();
  const markEnded = () => {
    buffer.isEnded = true;
    notifyWaiter?.();
  };
  reading.then(markEnded, markEnded);
  try {
    while (buffer.batches.length > 0 || !buffer.isEnded) {
      if (buffer.batches.length === 0) {
        await waitForChange();
        continue;
      }
      buffer.length = 0;
      notifyWaiter?.();
      yield { lines: buffer.batches.splice(0).flat(), arrivalTime: buffer.arrivalTime };
    }
    await reading;
  } finally {
    closer.abort();
    link.dispose();
    notifyWaiter?.();
  }
}

/** Yields the complete, non-blank lines of each chunk. A keep-alive yields an empty array. */
async function* splitLines(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<string[]> {
  const decoder = new TextDecoder();
  let partialLine = '';
  for await (const chunk of chunks) {
    const lines = (partialLine + decoder.decode(chunk, { stream: true })).split('\n');
    partialLine = lines.pop() ?? '';
    if (partialLine.length > MAX_LINE_LENGTH)
      throw new ConnectionError(`a stream line exceeds ${MAX_LINE_LENGTH} characters`);
    yield lines.filter((line) => line.trim() !== '');
  }
}
