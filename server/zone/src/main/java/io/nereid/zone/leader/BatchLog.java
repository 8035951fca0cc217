package io.nereid.zone.leader;

import io.nereid.zone.state.Batch;

/** What a leader needs from its zone's replicated log. */
public interface BatchLog {
  void propose(Batch batch);

  /** Returns the median of the replicas' wall clocks, in Unix milliseconds. */
  long getTimeMillis();

  /** Returns the newest version of the execution rules that every replica supports. */
  int getRulesVersion();
}
