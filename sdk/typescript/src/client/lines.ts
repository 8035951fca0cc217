import { ConnectionError } from './http.js';

const MAX_LINE_LENGTH = 1 << 20;

/** Yields the complete, non-blank lines of each chunk. A keep-alive yields an empty array. */
export async function* splitLines(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<string[]> {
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
