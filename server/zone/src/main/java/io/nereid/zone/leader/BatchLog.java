package io.nereid.zone.leader;

import io.nereid.zone.state.ZoneBatch;
import java.util.List;

/** What a leader needs from its group's replicated log. */
public interface BatchLog {
  /** Appends {@code batches}. {@code onApplied} follows their execution, unless the term ends. */
  void propose(List<ZoneBatch> batches, Runnable onApplied);

  /** Returns the time in Unix milliseconds, which two clocks that are ahead cannot move. */
  long getTimeMillis();

  /** Returns the newest version of the execution rules that every replica supports. */
  int getRulesVersion();
}
