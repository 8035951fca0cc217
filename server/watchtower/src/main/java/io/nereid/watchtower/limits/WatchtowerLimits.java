package io.nereid.watchtower.limits;

import java.time.Duration;

/**
 * A watchtower's limits, timeouts and periods. The sizes that {@code node.json} can change are in
 * {@code StoreOptions}, and those of a file format or a data structure stand in its class.
 */
public final class WatchtowerLimits {
  // The acceptor: how far it runs ahead of the disk, the leader and history

  /** Each tick sends the peers a heartbeat, and checks the timeouts of a catch-up. */
  public static final Duration ACCEPTOR_TICK_PERIOD = Duration.ofMillis(50);

  /** No block is appended beyond this, so that a stalled disk does not fill the heap. */
  public static final long MAX_UNSYNCED_BYTES = 64 << 20;

  /** Released blocks that history has not indexed: about 0.8 s of the peak load. */
  public static final long MAX_HISTORY_LAG_BYTES = 32 << 20;

  /** Beyond this, the reads that other nodes' messages cause are dropped. Senders repeat them. */
  public static final int MAX_QUEUED_HISTORY_TASKS = 4_096;

  /** No block is appended while the index holds this many times {@code flush_records} in memory. */
  public static final int MAX_FLUSH_BACKLOG = 4;

  /** The blocks of all zones between their arrival and their append, which stay in the heap. */
  public static final long MAX_INBOX_BYTES = 64 << 20;

  /** One zone's part of that: twice what its leader sends without an acknowledgement. */
  public static final long MAX_ZONE_INBOX_BYTES = 16 << 20;

  /** What a zone may use even if the others have filled the total. */
  public static final long MIN_ZONE_INBOX_BYTES = 1 << 20;

  /** A block behind a longer gap is dropped and copied later, instead of waiting in the heap. */
  public static final int MAX_INBOX_GAP_BLOCKS = 256;

  /** A zone's unreleased blocks stay in the heap, and a stolen key can sign any number. */
  public static final long MAX_UNRELEASED_BYTES = 64 << 20;

  /**
   * A zone's release notices that await their blocks. Later heartbeats replace the dropped ones.
   */
  public static final int MAX_EARLY_RELEASES = 1_024;

  /** A zone's blocks that may conflict with stored ones. Each takes a read and a verification. */
  public static final int MAX_OPEN_COMPARISONS = 4;

  /** Covers a new connection to a peer and several of its heartbeats. */
  public static final Duration BACKFILL_TIMEOUT = Duration.ofSeconds(2);

  /** With 256 shared zones, every report is repeated within 400 ms. */
  public static final int MAX_REPEATED_REPORTS = 32;

  /** A ledger that runs has answered a started node by then, so no peer need lend its head. */
  public static final Duration LEASE_LOAN_DELAY = Duration.ofMillis(500);

  /** Several renewals can fail before the lease ends and the node stops acknowledging. */
  public static final int RENEWALS_PER_LEASE = 8;

  /** Keeps the lease nearly whole when the challenge window is long. */
  public static final Duration MAX_LEASE_RENEWAL_PERIOD = Duration.ofSeconds(10);

  /** Spaces the claims that copy a sealed zone's last blocks to the ledger. */
  public static final long LAST_BLOCKS_RETRY_NANOS = Duration.ofMillis(250).toNanos();

  /** How often the acceptor and history probe each other. */
  public static final Duration STALL_PROBE_PERIOD = Duration.ofSeconds(1);

  /**
   * Far above the seconds that a full feed takes, and far below a challenge window. Ticks are
   * counted instead of time, so that a pause of the whole process is no stall.
   */
  public static final int MAX_UNANSWERED_STALL_TICKS = 90;

  // Copying blocks from peers and replicas

  /** Bounds the index entries and log records that one request for blocks reads. */
  public static final int MAX_BATCH_BLOCKS = 1_024;

  /** Bounds one answer, which delays the heartbeats on its connection. */
  public static final long MAX_BATCH_BYTES = 2 << 20;

  /** The estimated answers that one peer owes: one batch, so that a catch-up takes one thread. */
  public static final long MAX_REQUESTED_BYTES = MAX_BATCH_BYTES;

  /**
   * A request then stops counting toward {@link #MAX_REQUESTED_BYTES}, so that a silent peer or a
   * distant archive does not hold the other zones up. Below {@link #MIN_CATCH_UP_TIMEOUT}.
   */
  public static final Duration MAX_RESERVATION_TIME = Duration.ofMillis(100);

  /**
   * No more blocks are requested while this much of the copied ones is not indexed. That is about
   * 0.1 s of history's loop, for which its reads and connections wait.
   */
  public static final long MAX_COPIED_BYTES = 4 << 20;

  /** After this, the other peer is asked. It doubles with each miss, for a slow disk or link. */
  public static final Duration MIN_CATCH_UP_TIMEOUT = Duration.ofMillis(500);

  /** Bounds how long a lost answer stops a zone's catch-up. */
  public static final Duration MAX_CATCH_UP_TIMEOUT = Duration.ofSeconds(8);

  /** The peers have this long to offer a released block, before the zone's replicas are asked. */
  public static final Duration REPLICA_BACKFILL_DELAY = Duration.ofMillis(500);

  /** Long enough for a restarted peer or replica to supply the block. */
  public static final Duration LOST_BLOCK_ALERT_DELAY = Duration.ofSeconds(10);

  /** For one source of a damaged or lost block. It doubles while answers arrive too late. */
  public static final long MIN_FETCH_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Covers a source that reads the blocks from a distant archive. */
  public static final long MAX_FETCH_TIMEOUT_NANOS = Duration.ofSeconds(16).toNanos();

  // Reads

  /** Each tick checks the lease and the index's backlog, and steps the scrubbers. */
  public static final Duration HISTORY_TICK_PERIOD = Duration.ofMillis(50);

  /** The cores of a usual watchtower. Each priority can run one more thread. */
  public static final int SHARED_READ_THREAD_COUNT = 4;

  /** For each priority. A read's timeout usually refuses it first. */
  public static final int MAX_QUEUED_READS = 16_384;

  /** A duty's read may wait longer for a thread than a client's, since no request times out. */
  public static final Duration SETTLEMENT_READ_TIMEOUT = Duration.ofSeconds(3);

  /** A client's read must start before its gateway repeats the request. */
  public static final Duration HISTORY_READ_TIMEOUT = Duration.ofSeconds(1);

  /** Shorter than {@link #AUDIT_ROUND_TIMEOUT}, after which a report is dropped. */
  public static final Duration AUDIT_READ_TIMEOUT = Duration.ofMillis(300);

  /** The leader repeats the probe or block that needs an old header, so a later read is useless. */
  public static final Duration HEADER_READ_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A current read fails if no peer has confirmed the head by then, so that its caller moves on.
   */
  public static final Duration WITNESS_TIMEOUT = Duration.ofMillis(800);

  /** Leaves several attempts within {@link #WITNESS_TIMEOUT}. */
  public static final Duration WITNESS_RETRY_DELAY = Duration.ofMillis(200);

  /** Shorter than the delay after which a caller asks a second watchtower. */
  public static final Duration HEIGHT_WAIT_TIMEOUT = Duration.ofMillis(40);

  /** A zone's queries that await their block. Further ones go to another watchtower. */
  public static final int MAX_HEIGHT_WAITERS = 1_024;

  /** A zone's reads that await the acceptor's next update, which bounds them during a stall. */
  public static final int MAX_UPDATE_WAITERS = 1_024;

  /** A page ends once it has decoded this much, about 40 ms of work. */
  public static final long MAX_PAGE_READ_BYTES = 8 << 20;

  /**
   * On slow storage a page ends after this time, or no answer would precede its caller's timeout.
   */
  public static final long MAX_PAGE_NANOS = Duration.ofMillis(100).toNanos();

  /** A zone whose pages nobody has read for this long is not copied. */
  public static final Duration STATE_CACHE_IDLE_TIMEOUT = Duration.ofHours(1);

  /** How far from its head a chain is followed. It bounds a page's time on a slow disk. */
  public static final int MAX_STATE_CACHE_DEPTH = 64;

  /** 24 MiB, for the 1,572,864 channels of a zone. */
  public static final int MAX_STATE_CACHE_SLOTS = 1 << 21;

  /**
   * Debits that await their confirmation for the state cache: about 16 MB, if a link has stopped.
   */
  public static final int MAX_UNCACHED_DEBITS = 16_384;

  /** For each zone. An operation holds a chunk in the heap, and its sender repeats it. */
  public static final int MAX_QUEUED_SNAPSHOT_OPERATIONS = 8;

  /** Bounds the log, which keeps each revocation for good. The next one revokes all delegates. */
  public static final int MAX_SEALED_REVOCATIONS_PER_CHANNEL = 1_000;

  /** How long a sealed zone's revocation can stay unknown to the third watchtower. */
  public static final Duration REVOCATION_COPY_PERIOD = Duration.ofSeconds(1);

  /** Shorter, since a started node counts as lagging until it has copied one peer's. */
  public static final Duration INITIAL_REVOCATION_COPY_PERIOD = Duration.ofMillis(100);

  /** A lookup that has one peer's answer waits this long for the other's. */
  public static final Duration LAST_REVOCATION_ANSWER_TIMEOUT = Duration.ofMillis(200);

  /** Shorter than {@link #HISTORY_READ_TIMEOUT}, since a delegate's read may wait for it. */
  public static final Duration REVOCATION_READ_TIMEOUT = Duration.ofMillis(500);

  // HTTP routes

  /** The hint after a dropped or unconfirmed read, whose cause is mostly brief. */
  public static final int READ_RETRY_AFTER_MILLIS = 200;

  /** The hint after {@link #MAX_OPEN_EPOCH_READS}: one round of an audit. */
  public static final int AUDIT_RETRY_AFTER_MILLIS = 500;

  /** Each audit of a past epoch asks the watchtowers of every zone. */
  public static final int MAX_OPEN_EPOCH_READS = 32;

  /** A stalled acceptor must not keep the request open. */
  public static final Duration BLOCK_HASH_TIMEOUT = Duration.ofSeconds(1);

  /** A lookup can leave a task in the acceptor's feed, which the last blocks' claims need too. */
  public static final int MAX_OPEN_HASH_LOOKUPS = 256;

  /** Bounds the memory of the pages that are being built. */
  public static final int MAX_OPEN_FEED_READS = 256;

  /** Each lookup waits for its record in the support log to be synced. */
  public static final int MAX_QUEUED_SUPPORT_LOOKUPS = 64;

  /** Bounds the syncs that one owner causes. */
  public static final int REVOCATION_INTERVAL_MILLIS = 100;

  /** The requests of one interval share a read, so their number does not raise its cost. */
  public static final Duration MIN_SHARED_READ_INTERVAL = Duration.ofMillis(100);

  // Archiving

  /** How soon a full segment, a failed step or a returned archive is noticed. */
  public static final Duration TRIM_CHECK_PERIOD = Duration.ofSeconds(1);

  /** Each segment by which the archiving is behind adds a thread to the minimum. */
  public static final int MIN_TRIM_THREAD_COUNT = 2;

  /** The cores of a usual watchtower: archiving mostly computes (journal/archive.md). */
  public static final int MAX_TRIM_THREAD_COUNT = 4;

  /** Notes share their syncs with new blocks, whose acknowledgements must not wait for much. */
  public static final int MAX_NOTE_BYTES_PER_SYNC = 256 << 10;

  /** How soon an index above its local limit, or a failed job, is noticed. */
  public static final Duration INDEX_ARCHIVE_CHECK_PERIOD = Duration.ofSeconds(1);

  /** For a read or a listing. 2 s failed on an overloaded machine (journal/archive.md). */
  public static final int BUCKET_TIMEOUT_SECONDS = 5;

  /** No reader waits for a write. */
  public static final int BUCKET_WRITE_TIMEOUT_SECONDS = 30;

  /** A request's timeout grows by its size at this rate. */
  public static final int MIN_BUCKET_BYTES_PER_SECOND = 256 << 10;

  /** One failed read stops all reads of the archive until a probe, so it is repeated first. */
  public static final int MAX_BUCKET_ATTEMPTS = 3;

  /** A page reads 16 elements at once on each of the {@link #SHARED_READ_THREAD_COUNT} threads. */
  public static final int MAX_BUCKET_READ_THREADS = 64;

  /** The probes in which an object must fail before it counts as damaged. */
  public static final int MAX_FAILED_PROBES = 3;

  // Scrubbing and repair

  /** Finds damage that no read meets, long before a second copy is likely to fail. */
  public static final Duration LOG_SCRUB_INTERVAL = Duration.ofHours(24);

  /** One step a tick reads 20 MiB/s of the log at most. */
  public static final int LOG_SCRUB_STEP_BYTES = 1 << 20;

  /** A quarter of {@link #LOG_SCRUB_STEP_BYTES}, since the index is the smaller. */
  public static final int INDEX_SCRUB_STEP_PAGES = 64;

  /** Rarer than the log's pass, since it decodes every block and a bucket charges for reads. */
  public static final Duration ARCHIVE_SCRUB_INTERVAL = Duration.ofDays(7);

  /** The pause after a step, as a multiple of its duration: a tenth of one thread's time. */
  public static final int ARCHIVE_SCRUB_PAUSE_FACTOR = 9;

  /** A step that waited for a lost block must not hold up the other zones for longer. */
  public static final Duration MAX_ARCHIVE_SCRUB_PAUSE = Duration.ofMinutes(1);

  /** Likewise for the outlines of an earlier release's blocks, on a quarter of one thread. */
  public static final int CONVERSION_PAUSE_FACTOR = 3;

  /** A step that waited for a thread must not pause the conversion of old blocks for long. */
  public static final Duration MAX_CONVERSION_PAUSE = Duration.ofSeconds(1);

  /** A repair that takes less is not worth an alert. */
  public static final Duration DAMAGE_ALERT_DELAY = Duration.ofSeconds(10);

  /** A zone without a snapshot asks its peers this often. Only a rebuild needs one. */
  public static final Duration SNAPSHOT_CHECK_PERIOD = Duration.ofSeconds(5);

  /** Keeps a block that no node supplies from occupying a read thread. */
  public static final Duration BLOCK_REPAIR_RETRY_DELAY = Duration.ofMillis(500);

  /** For each zone. The next read or scrub finds the dropped ones again. */
  public static final int MAX_DAMAGED_RANGES = 1_024;

  /** Keeps a rebuild from spinning while the archive or a block is unavailable. */
  public static final Duration INDEX_REPAIR_RETRY_DELAY = Duration.ofMillis(500);

  /** A rebuilt index file waits for the archive, or for a merge that has locked its original. */
  public static final Duration INDEX_INSTALL_RETRY_DELAY = Duration.ofMillis(500);

  /** After this many fetches of one archived block, the other zones no longer wait for it. */
  public static final int MAX_LOST_BLOCK_FETCHES = 3;

  /** Only an operator restores a lost pack, so a search for it can be rare. */
  public static final Duration LOST_BLOCK_PROBE_PERIOD = Duration.ofSeconds(5);

  // Duties

  /**
   * On slow storage a whole batch would hold a read thread for minutes, and starve other duties.
   */
  public static final long MAX_DUTY_READ_NANOS = Duration.ofMillis(250).toNanos();

  /** Enough to fill the next blocks, and few enough to resubmit after the ledger restarts. */
  public static final int MAX_UNCONFIRMED_CLAIMS = 1_024;

  /** Well below a step of the schedule, so that a dropped read costs no turn. */
  public static final Duration CLAIM_READ_RETRY_DELAY = Duration.ofMillis(100);

  /**
   * The scan of a link waits for the ledger beyond this, since a claim holds a page of receipts.
   */
  public static final int MAX_PENDING_RECEIPT_CLAIMS = 32;

  /** A scan can take hours, so it pauses for this multiple of each read's duration. */
  public static final int RECEIPT_SCAN_PAUSE_FACTOR = 4;

  /** More than the ledger's lane takes of one link between two polls of the cursors. */
  public static final int MAX_QUEUED_PAYMENT_BATCHES = 64;

  /** How far beyond the first unaccepted withdrawal claims are queued. */
  public static final int WITHDRAWAL_WINDOW_SIZE = 2_048;

  /** A comparison of payouts waits this long for a backfill, or after a failed read. */
  public static final Duration PAYOUT_RETRY_DELAY = Duration.ofMillis(200);

  /** Each tick reads one batch of lookups for conflicting states. */
  public static final Duration CONFLICT_TICK_PERIOD = Duration.ofMillis(200);

  /** 100 a second for each zone, so that the checks cannot displace other reads. */
  public static final int CONFLICT_LOOKUPS_PER_TICK = 20;

  /** Ten seconds of lookups. The excess is skipped and counted. */
  public static final int MAX_QUEUED_CONFLICT_LOOKUPS = 1_024;

  /** 16 MiB, for 1,572,864 channels. */
  public static final int MAX_CONFLICT_TABLE_SLOTS = 1 << 21;

  /** While the table is incomplete, one debit of each channel waits: at most about 30 MB. */
  public static final int MAX_FIRST_DEBITS = 1 << 18;

  /** Bounds the age of the blocks that a restart reads for an idle zone, which keeps them local. */
  public static final Duration TOTALS_FLUSH_PERIOD = Duration.ofMinutes(10);

  /** How soon a table of totals that is due or incomplete is noticed. */
  public static final Duration TOTALS_CHECK_PERIOD = Duration.ofSeconds(1);

  /** Spaces the zones' flushes, whose writes delay the block log's syncs. */
  public static final Duration TOTALS_FLUSH_INTERVAL = Duration.ofMillis(100);

  // The audit

  /** Keeps a recent cut at hand, so that a request need not wait for other watchtowers. */
  public static final Duration AUDIT_REFRESH_PERIOD = Duration.ofSeconds(1);

  /** The node's own check of the newest cut, which is dearer than collecting it. */
  public static final Duration AUDIT_VERIFICATION_PERIOD = Duration.ofSeconds(5);

  /** How soon a request notices that its epoch has closed. */
  public static final Duration AUDIT_POLL_PERIOD = Duration.ofMillis(100);

  /** A request fails after this, since the ledger's client would retry without end. */
  public static final Duration AUDIT_LEDGER_TIMEOUT = Duration.ofSeconds(1);

  /** How long a healthy zone may take to close an epoch. */
  public static final long EPOCH_GRACE_MILLIS = 2_000;

  /** A round goes on without the watchtowers that have not reported by then. */
  public static final Duration AUDIT_ROUND_TIMEOUT = Duration.ofMillis(500);

  /** Bounds how long a request waits for zones whose reports do not form a cut yet. */
  public static final int MAX_AUDIT_ROUNDS = 4;

  /**
   * Most of {@link #AUDIT_ROUND_TIMEOUT}, since the zone is unproved without the update. The rest
   * lets the exits' attestation arrive even then.
   */
  public static final Duration AUDIT_UPDATE_TIMEOUT = Duration.ofMillis(400);

  /** Bounds the reads that other watchtowers' audits cause. */
  public static final int MAX_OPEN_REPORT_READS = 1_024;

  /** After more, the node counts as isolated, and leaves an unproved audit to another one. */
  public static final int MAX_UNANSWERED_REPORT_REQUESTS = 3;

  private WatchtowerLimits() {}
}
