package io.nereid.zone;

import io.nereid.runtime.net.Network;
import java.time.Duration;

/**
 * A zone server's limits and timeouts. Those that an operator or a test can set are in {@code
 * ZoneOptions}. Those in {@code io.nereid.zone.state} decide what a block holds, so they stand
 * beside their rules, and change only with a rules version.
 */
public final class ZoneLimits {
  // Clients' requests and streams

  /** The calls that may wait for the replica's loop, as while it loads a snapshot. */
  public static final int MAX_RELAYED_CALLS = 32_768;

  /** Lets a client tell an idle stream from a broken one. */
  public static final Duration STREAM_KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  /** Each watcher multiplies the work of a credit, and a channel's owner can open any number. */
  public static final int MAX_WATCHERS_PER_CHAIN = 256;

  /** Bounds the heap that one zone's streams take. */
  public static final int MAX_WATCHERS = 262_144;

  /** A new leader gets all tokens at once, and a round's signatures wait for one such task. */
  public static final int MAX_TOKENS_PER_CHECK = 256;

  /** Frees a dead gateway's streams within the 5 s in which their clients reconnect. */
  public static final int MAX_SILENT_GATEWAY_TICKS = 3;

  /** A new leader gets all subscriptions at once, and its rounds must go on between these. */
  public static final int MAX_HEADS_PER_CALL = 512;

  /** Of the released blocks that await the client loop. An entry counts 1. */
  public static final int MAX_UNREAD_BLOCK_WEIGHT = 65_536;

  /** Of the records that await one gateway. It reads any further ones from the history. */
  public static final int MAX_NOTICE_RECORD_BYTES = 4 << 20;

  /** Leaves the rest of the connection's queue to responses. */
  public static final int MAX_NOTICE_CONNECTION_BYTES = Network.MAX_QUEUED_BYTES / 2;

  /** Keeps a notice below {@link Network#MAX_MESSAGE_BYTES}. */
  public static final int MAX_EVENTS_PER_NOTICE = 4_096;

  /** The outcomes that answer a resubmission without a read from the watchtowers. */
  public static final int MAX_RECENT_OUTCOMES = 16_384;

  // Reads

  /** Each resubmission's lookup costs a watchtower a read, so further ones are shed. */
  public static final int MAX_OPEN_LOOKUPS = 2_048;

  /**
   * Of the large pages that await the watchtowers. A read is admitted before its size is known, so
   * hundreds of full pages could otherwise arrive at once (journal/client-loop.md).
   */
  public static final int MAX_FETCHED_RECORDS = 4_096;

  /** Between large pages while the collector lags. A full page allocates about 12 MB. */
  public static final Duration THROTTLED_PAGE_INTERVAL = Duration.ofSeconds(1);

  /** A page of at most this many records is always fetched, since payments need such pages. */
  public static final int MAX_SMALL_PAGE_RECORDS = 64;

  /** How long a read waits for a countersignature over a link that is up. */
  public static final Duration CREDIT_READ_TIMEOUT = Duration.ofSeconds(1);

  /** That read's first retry follows within one round. */
  public static final Duration MIN_CREDIT_POLL_DELAY = Duration.ofMillis(5);

  /** Its later retries are rare enough to wait out the peer's election cheaply. */
  public static final Duration MAX_CREDIT_POLL_DELAY = Duration.ofMillis(100);

  /** Bounds the heap. An evicted delegate costs one more lookup. */
  public static final int MAX_CACHED_DELEGATES = 65_536;

  /** Bounds the lookups that wait. An owner can sign any number of delegations. */
  public static final int MAX_DELEGATE_LOOKUPS = 65_536;

  /** Keeps a new leader's lookups from filling the watchtowers' read queues. */
  public static final int MAX_CONCURRENT_DELEGATE_LOOKUPS = 64;

  // Admission

  /** A queue holds what its stage completes in this time; see {@code DelayLimit}. */
  public static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(500);

  /** A batch holds up to twice as many, with the held requests. See {@code SegmentSizes}. */
  public static final int MAX_SUBMISSIONS = 1_024;

  /** Bounds the heap of the requests that await an outcome, at any stage. */
  public static final int MAX_OPEN_REQUESTS = 32_768;

  /** Two full batches, so that an idle zone accepts a burst. */
  public static final int MIN_UNRELEASED_LIMIT = 2 * MAX_SUBMISSIONS;

  /** The resolution of the timeouts of held, queued and rejected requests. */
  public static final Duration ADMISSION_TICK = Duration.ofMillis(100);

  /** For this long after a request was shed, pipelines have gaps. */
  public static final long SHEDDING_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a transfer waits for a predecessor that travels on another connection. */
  public static final Duration PREDECESSOR_TIMEOUT = Duration.ofMillis(200);

  /** Bounds the transfers that wait so, since any channel can name an unknown prior state. */
  public static final int MAX_HELD_REQUESTS = 8_192;

  /** A rejection waits this long for capacity, which paces clients that retry at once. */
  public static final int MAX_REJECTION_TICKS = 10;

  /** Bounds the rejections that wait. Any further one is sent at once. */
  public static final int MAX_DELAYED_REJECTIONS = 65_536;

  /** From 48 zones, one merchant gets 5,000 payments a second even at a latency of 300 ms. */
  public static final int RECIPIENT_SHARE = 32;

  /** The payments that may await one destination before its rate is measured. */
  public static final int MIN_WAITING_LIMIT = 256;

  /** Likewise, those that its link may have in flight: one full batch. */
  public static final int MIN_LINK_LIMIT = 1_024;

  /** A sender can leave any number of splits incomplete, so the oldest is dropped. */
  public static final int MAX_INCOMPLETE_SPLITS = 1_024;

  /** A member may wait for its recipient's zone to answer a lookup. */
  public static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(1);

  /** A quarter of the refusals' table, which leaves room for those of earlier leaders. */
  public static final int MAX_UNSHARED_REFUSALS = 25_000;

  /** Each channel's share beyond that, so that none takes the others' signed verdicts. */
  public static final int MAX_REFUSALS_PER_CHANNEL = 4;

  // New channels

  /** Bounds the payments that wait to learn whether a full zone has their recipient. */
  public static final int MAX_RECIPIENT_WAITERS = 8_192;

  /** A link retransmits nothing, so that query is repeated. */
  public static final long RECIPIENT_QUERY_RETRY_NANOS = Duration.ofMillis(200).toNanos();

  /** The shares of a full zone's reserve of channels are renewed after this. */
  public static final Duration CHANNEL_RESERVE_PERIOD = Duration.ofHours(1);

  /** The share of a sender that has a deposit, so that no sender uses up the reserve. */
  public static final int MAX_OPENINGS_PER_SENDER = 64;

  /** The share of all other senders together, which a small reserve would round to 0. */
  public static final int MIN_SHARED_OPENINGS = 16;

  /** The senders without a deposit need 30 days to fill a reserve. */
  public static final int PERIODS_PER_RESERVE = 720;

  // The net debit cap's reserve

  /** One channel may use this fraction of the reserve. */
  public static final int OUTFLOW_SHARE_DIVISOR = 64;

  /** A netting takes about two ledger blocks, so loans delay under 1% of the payments. */
  public static final Duration MIN_LOAN_INTERVAL = Duration.ofMinutes(10);

  /** Bounds the wait while the ledger is unreachable. */
  public static final Duration MAX_LOAN_DURATION = Duration.ofSeconds(10);

  /** The most that the waiting payments lose after the netting that ends a loan. */
  public static final Duration LOAN_CHECK_INTERVAL = Duration.ofMillis(20);

  /** A payment whose verdict still depends on others after this is shed. */
  public static final Duration MAX_UNDECIDED_TIME = Duration.ofSeconds(2);

  /** Bounds the payments that await a netting, and those that await other payments. */
  public static final int MAX_OUTFLOW_WAITERS = 8_192;

  /**
   * One wait for a transfer's predecessors, and one for their copies that were proposed meanwhile.
   */
  public static final int MAX_FUNDS_WAIT_COUNT = 2;

  // Grants and revocations

  /** In each queue: 16 rounds of work. */
  public static final int MAX_QUEUED_ORDERS = 1_024;

  /** From each queue. An order has less than 1 KiB. */
  public static final int MAX_ORDERS_PER_ROUND = 64;

  /** 16 rounds of work. */
  public static final int MAX_QUEUED_REVOCATIONS = 1_024;

  /** Bounds the signatures that a flood adds to a round of payments. */
  public static final int MAX_REVOCATIONS_PER_ROUND = 64;

  /** Anyone can sign for a channel that has not opened, so all of those share one rate. */
  public static final int UNOPENED_REVOCATION_INTERVAL_MILLIS = 100;

  /** A hold or a payer needs two requests for its next transfer, and may never send them. */
  public static final Duration MAX_TURN_DURATION = Duration.ofSeconds(1);

  /** Between two turns of one hold, so that a payee that wastes them rarely delays the payer. */
  public static final Duration MIN_HOLD_INTERVAL = Duration.ofSeconds(10);

  /** The owner cannot end a hold, so this keeps any number of them from stopping its payments. */
  public static final Duration MIN_TURN_GAP = Duration.ofSeconds(1);

  /** A pipeline has one transfer on the head, but clients resubmit it. */
  public static final int MAX_DEFERRED_PER_CHANNEL = 16;

  // Rounds and releases

  /** Shorter rounds cost more messages and syncs than their wait saves. */
  public static final long MIN_ROUND_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  /** Bounds what a round's wait adds to a payment where commits are slow. */
  public static final long MAX_ROUND_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** While the log is slow, inputs gather in fewer and larger rounds. */
  public static final int MAX_UNCOMMITTED_ROUNDS = 4;

  /** Keeps the empty entries for watchtowers well below the log's limit on proposals. */
  public static final int MAX_UNCOMMITTED_CONFIRMATIONS = 256;

  /** Nobody waits for confirmations, so they wait this long for a batch with other input. */
  public static final Duration CONFIRMATION_DELAY = Duration.ofMillis(100);

  /** Of each kind of segment in a round. It bounds the round's verification and execution. */
  public static final int MAX_SEGMENT_TRANSFERS = 2_048;

  /** Keeps a batch well below the log's command limit. One ledger block is always taken whole. */
  public static final int MAX_EVENTS_PER_UPDATE = 2_000;

  /** Bounds the blocks that every replica keeps while the watchtowers are unreachable. */
  public static final int MAX_UNRELEASED_BLOCKS = 16;

  /** A debit that has no countersignature this long after its commit is answered as pending. */
  public static final Duration FINALITY_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds the late payments whose debit is kept for a receipt. The others are only timed. */
  public static final int MAX_LATE_DEBITS = 16_384;

  /** 48 zones then use 4.8% of the ledger's claims. */
  public static final int LEDGER_BLOCKS_PER_CLAIM = 5;

  /** How far the replicas' clocks may be ahead of the ledger's, whose heads arrive late. */
  public static final long MAX_CLOCK_LEAD_MILLIS = 5_000;

  // Links between zones

  /** The resolution of the links' heartbeats and timeouts. */
  public static final Duration LINK_TICK = Duration.ofMillis(100);

  /** Two fit in {@link #LINK_SILENCE_NANOS}, so that one lost update starts no pull. */
  public static final long LINK_HEARTBEAT_NANOS = Duration.ofMillis(250).toNanos();

  /** After this silence the peer's leader may have changed or died. */
  public static final long LINK_SILENCE_NANOS = Duration.ofMillis(600).toNanos();

  /** Tells the peer's followers who leads, and connects them, so that a failover needs no dial. */
  public static final long LINK_BROADCAST_NANOS = Duration.ofSeconds(5).toNanos();

  /** With one more block, an update stays far below {@link Network#MAX_MESSAGE_BYTES}. */
  public static final long MAX_LINK_UPDATE_BYTES = 1 << 20;

  /** Longer than an election, so that a failover delays payments without refusing any. */
  public static final long LINK_DOWN_NANOS = Duration.ofMillis(2_500).toNanos();

  /** An overloaded peer still credits something within this time, and a stalled one does not. */
  public static final long LINK_STALLED_NANOS = Duration.ofSeconds(10).toNanos();

  /** For each direction of a link. Dropped segments are pulled from the watchtowers. */
  public static final int MAX_BUFFERED_TRANSFERS = 16_384;

  /** A watchtower learns of a release within this time. */
  public static final Duration MIN_PULL_RETRY_DELAY = Duration.ofMillis(50);

  /** Bounds both the polls for a lost peer and the delay after its return. */
  public static final Duration MAX_PULL_RETRY_DELAY = Duration.ofMillis(500);

  // Leadership

  /** The log forgets a follower's readiness unless it is repeated this often. */
  public static final Duration READINESS_PERIOD = Duration.ofSeconds(1);

  /** Two failed queries, so that one lost message costs no election. */
  public static final long RESIGN_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Every pair of replicas of two groups exchanges one, so it is long. */
  public static final Duration ROUTE_HEARTBEAT_PERIOD = Duration.ofSeconds(1);

  /** A route counts as working for this long after a heartbeat, which tolerates one loss. */
  public static final Duration ROUTE_TIMEOUT = Duration.ofMillis(2_500);

  /** In an outage that all replicas share, the followers' ratings must fall first. */
  public static final Duration LEADER_ROUTE_TIMEOUT = ROUTE_TIMEOUT.multipliedBy(2);

  /** Long enough for the other end of a broken route to hand over. */
  public static final Duration ROUTE_PRECEDENCE_DELAY = Duration.ofSeconds(4);

  /** A new leader signs nothing until two watchtowers answer, so it asks again soon. */
  public static final Duration HEAD_QUERY_RETRY_DELAY = Duration.ofMillis(50);

  /** Lets working watchtowers answer that leader before its peers do. */
  public static final Duration CONTINUITY_REQUEST_PERIOD = Duration.ofMillis(200);

  /** Repeats the release for a watchtower that restarts during that leader's replay. */
  public static final Duration RELEASE_NOTICE_PERIOD = Duration.ofMillis(500);

  /** Without the ledger, a replica asks its peers this often for newer keys. */
  public static final Duration REGISTRY_POLL_PERIOD = Duration.ofMillis(500);

  /** One query to another zone's watchtowers keeps a link's recovery ready for a failover. */
  public static final Duration RECOVERY_PROBE_PERIOD = Duration.ofSeconds(1);

  // Moves and rebuilds

  /** How soon a replica acts on a new revision of the topology. */
  public static final Duration TOPOLOGY_PERIOD = Duration.ofMillis(100);

  /** After a failed download. A rebuild races the seal countdown. */
  public static final Duration REBUILD_RETRY_DELAY = Duration.ofMillis(200);

  /** The target's polls add to the zone's stall. */
  public static final Duration MOVE_POLL_PERIOD = Duration.ofMillis(10);

  /** So do the source's, for its journal's sync. */
  public static final Duration LAST_BLOCK_POLL_PERIOD = Duration.ofMillis(5);

  /** After a failed copy, whose repetition replays the whole zone. */
  public static final Duration MOVE_RETRY_DELAY = Duration.ofSeconds(1);

  /** The zone stalls for about the length of the last round. */
  public static final Duration MAX_READY_MOVE_ROUND = Duration.ofMillis(200);

  /** Rounds that are still longer by then show a slow network, not a backlog. */
  public static final int MAX_SLOW_MOVE_ROUNDS = 20;

  /** Every replica keeps the blocks, so a copy that has waited for this many starts again. */
  public static final long MAX_MOVE_BLOCK_BYTES = 512L << 20;

  /** The group's other zones wait for at most one part. */
  public static final int MAX_MOVE_PART_BYTES = 512 << 10;

  // Health checks and logging

  /** Twice {@link #LINK_STALLED_NANOS}, so that an overload alone fails no check. */
  public static final Duration MAX_PENDING_AGE = Duration.ofSeconds(20);

  /** Far longer than the peer's election. */
  public static final Duration MAX_LINK_SILENCE = Duration.ofSeconds(10);

  /** Longer than a watchtower's restart. */
  public static final Duration MAX_UNRELEASED_AGE = Duration.ofSeconds(10);

  /** Likewise, for a new leader that awaits two watchtowers. */
  public static final Duration MAX_SIGNING_WAIT = Duration.ofSeconds(10);

  /** A status reports a route as broken after this long. */
  public static final Duration MAX_ROUTE_SILENCE = Duration.ofSeconds(5);

  /** Five times the target for the p99. */
  public static final long SLOW_PAYMENT_MICROS = 250_000;

  /** In an overload every payment is slow, and a line for each would add to it. */
  public static final long MIN_SLOW_PAYMENT_LOG_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private ZoneLimits() {}
}
