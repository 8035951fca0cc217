package io.nereid.watchtower.acceptor;

import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the reports of the heartbeats to one peer: those that have changed, and a few of the
 * others in turn. To the peer, an omitted report is like a lost one.
 */
final class ReportSelector {
  private List<ChainReport> lastReports = List.of();
  private int firstRepeatedIndex;

  /** {@code reports} has the same zones in the same order in each call. */
  List<ChainReport> selectReports(List<ChainReport> reports) {
    List<ChainReport> selected = new ArrayList<>();
    for (int index = 0; index < reports.size(); index++) {
      if (Math.floorMod(index - firstRepeatedIndex, reports.size())
              < WatchtowerLimits.MAX_REPEATED_REPORTS
          || lastReports.isEmpty()
          || !lastReports.get(index).equals(reports.get(index))) {
        selected.add(reports.get(index));
      }
    }
    lastReports = reports;
    firstRepeatedIndex =
        (firstRepeatedIndex + WatchtowerLimits.MAX_REPEATED_REPORTS) % reports.size();
    return selected;
  }
}
