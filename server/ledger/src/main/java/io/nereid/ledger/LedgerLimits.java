package io.nereid.ledger;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.net.Network;
import java.time.Duration;

/**
 * The ledger's limits and timeouts. Those that tests lower are in {@link LedgerOptions}. Those in
 * {@code io.nereid.ledger.contract} decide what a block does, so they stand beside their rules, and
 * change only with a rules version.
 */
public final class LedgerLimits {
  // Claims on their way to a block

  /** At most a second of one core, which is how long the other instance's claims can wait. */
  public static final int MAX_CLAIMS_IN_FLIGHT = 4_096;

  /** A request is verified and offered in slices of this weight, between which other work runs. */
  public static final int MAX_SLICE_WEIGHT = 64;

  /** The capacity of each dispute lane: a whole zone's channels with room to spare. */
  public static final int DEFAULT_DISPUTE_CAPACITY = 400_000;

  /** Books, last books, a close request, a retirement and a registration for each zone. */
  public static final int BOOKS_CAPACITY = 5 * Genesis.MAX_ZONES;

  /** Closing totals, and an attestation and a change for each slot, of each zone. */
  public static final int APPROVAL_CAPACITY = 7 * Genesis.MAX_ZONES;

  /** Of each lane of proven transfers. Their filers repeat what a full lane refuses. */
  public static final int PAYMENT_CAPACITY = 4_096;

  /** Bounds the heap, since any account can sign any number of deposits. */
  public static final int DEPOSIT_CAPACITY = 65_536;

  /** Bounds a block's events. It funds 12 million channels in 1,200 blocks. */
  public static final int MAX_DEPOSIT_BATCHES_PER_BLOCK = 20;

  /** Ten blocks of work. */
  public static final int DEPOSIT_BATCH_CAPACITY = 10 * MAX_DEPOSIT_BATCHES_PER_BLOCK;

  /** Far more top-ups than the operator has open. */
  public static final int BOND_CAPACITY = 4_096;

  /** Like a dispute lane, it holds one from each of a zone's channels. */
  public static final int WITHDRAWAL_CAPACITY = 400_000;

  /** Bounds a block's work on a lane whose instructions have ceased to take effect. */
  public static final int MAX_DROPPED_PER_BLOCK = 8_192;

  /** Bounds a block's size. */
  public static final int MAX_HOLDS_PER_BLOCK = 16_384;

  /** While both wait, live zones get one in this many exits. */
  public static final int LIVE_ZONE_EXIT_PERIOD = 8;

  /** More than the channels that a zone's replicas hold, so only forged evidence reaches it. */
  public static final int MAX_EVICTED_PER_ZONE = 1 << 22;

  /** A signed order outlasts a client's timeouts and retries. */
  public static final int MIN_ORDER_LIFETIME_MILLIS = 60_000;

  /** With slow blocks, it still has several chances to enter one. */
  public static final int MIN_ORDER_LIFETIME_BLOCKS = 10;

  /** About 10 MB. Beyond it the oldest rejection is forgotten, and signatures expire earlier. */
  public static final int MAX_ORDER_REJECTIONS = 100_000;

  // Answers that await a commit

  /** Bounds the heap while the copies cannot commit. Further requests are shed. */
  public static final int MAX_WAITERS = 8_192;

  /** Likewise, for the filed transfers of those requests. */
  public static final int MAX_WAITING_TRANSFERS = 65_536;

  /** Likewise, for sealed zones' blocks. */
  public static final int MAX_WAITING_ZONE_BYTES = 64 << 20;

  // Reads

  /** A commit or a read from the disk frees capacity within this time. */
  public static final int OVERLOAD_RETRY_MILLIS = 100;

  /** Bounds the heap of the large answers that are being built. */
  public static final int MAX_OPEN_PAGES = 8;

  /** Nodes that follow the chain read only the newest blocks. */
  public static final int CACHED_BLOCKS = 32;

  /** Keeps the reads of older ones from delaying a block's sync. */
  public static final int MAX_OPEN_BLOCK_READS = 32;

  /** Bounds the signatures that the receiver of one answer verifies. */
  public static final int MAX_READ_BLOCKS = 256;

  /** With one more block, that answer fits in a message. */
  public static final int MAX_READ_BLOCK_BYTES = 1 << 20;

  /** Bounds the disk reads that payees cause. */
  public static final int MAX_OPEN_TRANSFER_READS = 32;

  /** Bounds an answer. Any payer can add a transfer with a reference. */
  public static final int MAX_TRANSFER_MATCHES = 100;

  /** Only a sealed zone's watchtowers read its blocks, and they repeat a dropped request. */
  public static final int MAX_OPEN_ZONE_READS = 4;

  /** Bounds one such answer. */
  public static final long MAX_ZONE_READ_BYTES = 2 << 20;

  /** A node keeps getting heads although several of its renewals are lost. */
  public static final long SUBSCRIPTION_NANOS = 6 * LedgerTopics.RENEWAL_PERIOD.toNanos();

  // Files

  /** Bounds the heap and the start's replay. Anyone can file old receipts and debits. */
  public static final int MAX_RECEIPTS = 250_000;

  /** Three times the unreleased blocks that one watchtower may hold. */
  public static final long MAX_ZONE_BYTES = 192 << 20;

  /** Keeps a block's sync from waiting behind gigabytes of dirty pages. */
  public static final int SNAPSHOT_SYNC_INTERVAL_BYTES = 32 << 20;

  // Copies

  /** An update can exceed the log's limit on a command, so it is proposed in parts. */
  public static final int MAX_FRAGMENT_BYTES = 1 << 20;

  /** A leader answers after one commit. */
  public static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(2);

  /** As many as {@link #MAX_WAITERS}, beyond which the leader would shed them. */
  public static final int MAX_FORWARDED_CALLS = 8_192;

  /** The log's heartbeats wait behind forwarded calls and their results. */
  public static final int MAX_FORWARDED_BYTES = 2 << 20;

  /** One message, less its envelope. */
  public static final int MAX_FORWARDED_RESULT_BYTES = Network.MAX_MESSAGE_BYTES - 1_024;

  /** The log's heartbeats wait behind a reply. */
  public static final int MAX_CATCH_UP_REPLY_BYTES = 1 << 20;

  /** After a request that a peer has not answered. The copy cannot vote meanwhile. */
  public static final Duration CATCH_UP_RETRY_DELAY = Duration.ofMillis(250);

  /** The log forgets a follower's readiness unless it is repeated this often. */
  public static final Duration READINESS_PERIOD = Duration.ofSeconds(1);

  /** A follower counts a node as heard for this long, which tolerates a lost renewal. */
  public static final Duration FOLLOWER_ROUTE_TIMEOUT = Duration.ofSeconds(2);

  /** Longer by more than a report's age, so that a node that all copies miss causes no election. */
  public static final Duration LEADER_ROUTE_TIMEOUT = Duration.ofSeconds(6);

  private LedgerLimits() {}
}
