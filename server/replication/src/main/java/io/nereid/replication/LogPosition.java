package io.nereid.replication;

/** Identifies a log entry. The order is Raft's: the greater position is the more up-to-date log. */
record LogPosition(int term, long index) {
  static final LogPosition START = new LogPosition(0, 0);

  boolean isBehind(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
