package io.nereid.testkit.simulation;

/** A fault of a host or of the network. Each ends within its round. */
public enum Fault {
  CRASH,
  /** A replica gets SIGTERM, in some cases while a second is down or before it loses its disk. */
  CLEAN_SHUTDOWN,
  /** Unsynced writes are dropped, kept or torn. */
  POWER_LOSS,
  /** Power is lost between two disk operations of one task. */
  POWER_LOSS_IN_WRITE,
  /** A zone's replicas, its watchtowers, or all servers lose power at one instant. */
  GROUP_POWER_LOSS,
  /** A process stops running, or only the history of a watchtower falls behind its acceptor. */
  PAUSE,
  /** A leader is paused until it is deposed, then resumes while its followers are unreachable. */
  DEPOSED_LEADER,
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  ZONE_PARTITION,
  /** A host sends or receives nothing of one topic, such as acknowledgements. */
  TOPIC_LOSS,
  /** Every link drops, delays, duplicates and reorders messages. */
  UNRELIABLE_NETWORK,
  /** Each task of a host's worker threads, and its callback, waits for a random time. */
  SLOW_WORKERS,
  SLOW_DISK,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,

  /** One file of a stopped server is old, partly old, swapped, foreign, damaged or missing. */
  BAD_FILE,
  BAD_FILE_WHILE_RUNNING,

  /** The ledger's snapshot, which is derived from its log, has such a fault. */
  BAD_LEDGER_SNAPSHOT,

  /** Every watchtower returns from its backup at once, while the replicas are intact. */
  RESTORED_WATCHTOWERS,

  /** One member of a group lags; then a second loses its disk while the third is isolated. */
  DISK_LOSS_IN_QUORUM,
  CLOCK_SKEW
}
