import { ConnectionError } from './http.js';

export const LINES_MEDIA_TYPE = 'application/x-ndjson';
export const FRAMES_MEDIA_TYPE = 'application/vnd.nereid.frames';

const MAX_ITEM_LENGTH = 1 << 20;
const LENGTH_BYTES = 4;
/** How late a frame may be, unless a fifth of its interval is more. */
const MIN_FRAME_MARGIN_MILLIS = 2000;

/** A line of JSON, or the page of a frame. */
export type StreamItem = string | Uint8Array;

/** Splits one stream into lines, or into the frames that docs/protocol.md defines. */
export class StreamSplitter {
  /** The silence after which the stream is lost, by its last frame. */
  timeoutMillis = Infinity;
  readonly #decoder = new TextDecoder();
  #isFramed: boolean | undefined;
  #partialLine = '';
  #partialFrame: Uint8Array = new Uint8Array();

  /** Returns the items that `chunk` completes. A keep-alive is no item. */
  splitChunk(chunk: Uint8Array): StreamItem[] {
    if (chunk.length === 0) return [];
    // A frame starts with a length below 2^24. Not every `fetch` shows the response's headers.
    this.#isFramed ??= chunk[0] === 0;
    return this.#isFramed ? this.#splitFrames(chunk) : this.#splitLines(chunk);
  }

  #splitLines(chunk: Uint8Array): string[] {
    const lines = (this.#partialLine + this.#decoder.decode(chunk, { stream: true })).split('\n');
    this.#partialLine = lines.pop() ?? '';
    if (this.#partialLine.length > MAX_ITEM_LENGTH)
      throw new ConnectionError(`a stream line exceeds ${MAX_ITEM_LENGTH} characters`);
    return lines.filter((line) => line.trim() !== '');
  }

  #splitFrames(chunk: Uint8Array): Uint8Array[] {
    const input = new Uint8Array(this.#partialFrame.length + chunk.length);
    input.set(this.#partialFrame);
    input.set(chunk, this.#partialFrame.length);
    const view = new DataView(input.buffer);
    const pages: Uint8Array[] = [];
    let offset = 0;
    while (offset + LENGTH_BYTES <= input.length) {
      const length = view.getUint32(offset);
      if (length < 1 || length > MAX_ITEM_LENGTH)
        throw new ConnectionError(`a stream frame has ${length} bytes, expected 1 to ${MAX_ITEM_LENGTH}`);
      const start = offset + LENGTH_BYTES;
      if (start + length > input.length) break;
      const intervalMillis = 1000 * view.getUint8(start);
      this.timeoutMillis = intervalMillis + Math.max(MIN_FRAME_MARGIN_MILLIS, intervalMillis / 5);
      offset = start + length;
      if (length > 1) pages.push(input.subarray(start + 1, offset));
    }
    this.#partialFrame = input.subarray(offset);
    return pages;
  }
}
