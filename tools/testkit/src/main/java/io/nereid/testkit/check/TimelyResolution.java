package io.nereid.testkit.check;

import io.nereid.protocol.core.Hash;
import io.nereid.testkit.check.TransferTable.Flag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** P4: no transfer stays unresolved through 30 s without a fault. */
final class TimelyResolution extends Invariant {
  static final long LIMIT_MILLIS = 30_000;
  private static final List<Flag> VERDICTS =
      List.of(Flag.FINAL, Flag.DELIVERED, Flag.ABANDONED, Flag.REJECTED);

  private final Map<Hash, Long> submissionTimes = new LinkedHashMap<>();

  TimelyResolution(History history) {
    super("P4", history);
  }

  int getUnresolvedCount() {
    return submissionTimes.size();
  }

  @Override
  void onSubmitted(Hash id) {
    submissionTimes.put(id, history.clockMillis.getAsLong());
  }

  @Override
  void onTransferChanged(Hash id) {
    Long submittedAt = submissionTimes.get(id);
    if (submittedAt != null
        && VERDICTS.stream().anyMatch(it -> history.transfers.hasFlag(id, it))) {
      submissionTimes.remove(id);
      checkAge(id, submittedAt);
    }
  }

  @Override
  void onFaultStarted() {
    submissionTimes.forEach(this::checkAge);
  }

  @Override
  void onFinished() {
    submissionTimes.keySet().forEach(id -> require(false, "transfer %s never resolved", id));
  }

  private void checkAge(Hash id, long submittedAt) {
    if (history.healedAt != History.NOT_HEALED) {
      long age = history.clockMillis.getAsLong() - Math.max(submittedAt, history.healedAt);
      require(age <= LIMIT_MILLIS, "transfer %s was unresolved for %d ms without a fault", id, age);
    }
  }
}
