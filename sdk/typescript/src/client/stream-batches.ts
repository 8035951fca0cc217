import { linkSignals } from './deadline.js';
import type { StreamItem, StreamSplitter } from './stream-splitter.js';

/** About 700 credits in lines, or 2,500 in frames. */
const MAX_BUFFERED_LENGTH = 2 << 20;

/**
 * Yields the items that have arrived since the last batch, and when the last of them did. It reads while
 * the consumer works, since a wallet rewrites its store for each batch, and would fall behind a busy channel
 * with one write for each chunk.
 */
export async function* readStreamBatches(
  openChunks: (signal: AbortSignal) => AsyncIterable<Uint8Array>,
  splitter: StreamSplitter,
  signal: AbortSignal | undefined,
): AsyncGenerator<{ items: StreamItem[]; arrivalTime: number }> {
  const closer = new AbortController();
  const link = linkSignals(signal, closer.signal);
  const buffer = { batches: [] as StreamItem[][], length: 0, arrivalTime: 0, isEnded: false };
  // The reader waits only for a full buffer, and the consumer for an empty one, so at most one waits.
  let notifyWaiter: (() => void) | undefined;
  const waitForChange = () => new Promise<void>((resolve) => (notifyWaiter = resolve));
  const fillBuffer = async () => {
    for await (const chunk of openChunks(link.signal)) {
      if (closer.signal.aborted) return;
      const items = splitter.splitChunk(chunk);
      if (items.length > 0 || buffer.batches.length === 0) buffer.batches.push(items);
      for (const item of items) buffer.length += item.length;
      if (items.length > 0) buffer.arrivalTime = performance.now();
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
      yield { items: buffer.batches.splice(0).flat(), arrivalTime: buffer.arrivalTime };
    }
    await reading;
  } finally {
    closer.abort();
    link.dispose();
    notifyWaiter?.();
  }
}
