package io.nereid.runtime.disk;

/** What the owner of a {@link RecordLog} can recover from other nodes. */
enum LogMode {
  /** Nothing. */
  STANDALONE,
  /**
   * Nothing, and others rely on each record. The log is never truncated, and repairs from backups.
   */
  IRREPLACEABLE,
  /** The newest records, after every start, since it cannot tell an old disk from a current one. */
  REPLICATED,
  /**
   * Also any other record. The log is never truncated, and a deleted segment reads like a lost one.
   */
  TOLERANT
}
