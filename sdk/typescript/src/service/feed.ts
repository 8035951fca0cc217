import { runWithDeadline } from '../client/deadline.js';
import type { NodeGroup } from '../client/node-group.js';
import { struct, type ValueOf } from '../encoding/codec.js';
import { hash, u32, u64 } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import { type BlockEntry, type FeedPage, hashEntryLeaf } from '../protocol/block-types.js';
import { BlockHeader } from '../protocol/channel-types.js';
import { computeTreeRoot, ZERO_HASH } from '../protocol/hashes.js';
import { hashMessage, Tag } from '../protocol/messages.js';

const MAX_EMPTY_PAGE_COUNT = 8;
const PEER_CHECK_TIMEOUT_MILLIS = 2000;

/** The last block of `zone` that a reader has consumed. Its JSON is that of the Java SDK's cursor. */
export const FeedCursor = struct({ zone: u32, height: u64, hash });
export type FeedCursor = ValueOf<typeof FeedCursor>;

/** Returns the cursor before the first block of `zone`. */
export const createFeedCursor = (zone: number): FeedCursor => ({ zone, height: 0n, hash: ZERO_HASH });

export interface FeedBlock {
  readonly header: BlockHeader;
  readonly entries: readonly BlockEntry[];
  /** Store it atomically with the effects of this block. */
  readonly cursor: FeedCursor;
}

/** Checks that the page's blocks follow `start` and match their headers. The caller verifies the last header. */
export function checkBlocks(start: FeedCursor, page: FeedPage): FeedBlock[] {
  let cursor = start;
  return page.blocks.map(({ signedHeader: { header }, entries }) => {
    const { zone, height } = header;
    requireEvidence(
      zone === cursor.zone && height === cursor.height + 1n && header.priorHash === cursor.hash,
      `block ${height} of zone ${zone} does not follow block ${cursor.height} of zone ${cursor.zone} with the hash ${cursor.hash}`,
    );
    requireEqual(`the entry count of block ${height}`, entries.length, header.entryCount);
    requireEqual(
      `the Merkle root of block ${height}`,
      computeTreeRoot(entries.map(hashEntryLeaf)),
      header.entriesRoot,
    );
    cursor = { zone, height, hash: hashMessage(Tag.BLOCK_HEADER, BlockHeader, header) };
    return { header, entries, cursor };
  });
}

type PageReader = (nodes: NodeGroup, signal: AbortSignal) => Promise<FeedPage>;

/** A zone's watchtowers. One that is cut off from the zone still answers, and would hide every later block. */
export class FeedSource {
  #emptyPageCount = 0;

  constructor(private readonly watchtowers: NodeGroup) {}

  async readPage(read: PageReader, signal: AbortSignal): Promise<FeedPage> {
    const page = await read(this.watchtowers, signal);
    this.#emptyPageCount = page.blocks.length > 0 ? 0 : this.#emptyPageCount + 1;
    if (this.#emptyPageCount < MAX_EMPTY_PAGE_COUNT) return page;
    this.#emptyPageCount = 0;
    const peerPage = await runWithDeadline({ signal }, PEER_CHECK_TIMEOUT_MILLIS, (checkSignal) =>
      findBlocks(this.watchtowers.split().map((nodes) => read(nodes, checkSignal))),
    );
    if (peerPage) this.watchtowers.skipNode();
    return peerPage ?? page;
  }
}

/** Returns the first of `reads` to deliver a block, if any does. */
function findBlocks(reads: readonly Promise<FeedPage>[]): Promise<FeedPage | undefined> {
  return new Promise((resolve) => {
    const checks = reads.map((read) => read.then((page) => page.blocks.length > 0 && resolve(page)));
    void Promise.allSettled(checks).then(() => resolve(undefined));
  });
}
