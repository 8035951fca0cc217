package io.nereid.testkit.bench;

import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the server processes used in the time {@code elapsed}.
 *
 * @param omittedRoles the role of each process that could not be measured
 */
record ServerUsage(Duration elapsed, List<ProcessUsage> processes, List<NodeId.Role> omittedRoles) {
  /** {@code peakRssMib} is 0, and {@code storage} null, if it is not known. */
  record ProcessUsage(
      NodeId.Role role, Duration cpuTime, long peakRssMib, @Nullable Storage storage) {}

  /** The growth of a process's data directories, and what it wrote. */
  record Storage(long growthBytes, long writtenBytes) {}

  /** Returns the usage of each role, divided among {@code paymentCount} payments. */
  Map<String, BenchReport.RoleUsage> summarize(long paymentCount) {
    Map<String, BenchReport.RoleUsage> roles = new LinkedHashMap<>();
    for (NodeId.Role role : NodeId.Role.values()) {
      List<ProcessUsage> members = processes.stream().filter(it -> it.role == role).toList();
      int omittedCount = Collections.frequency(omittedRoles, role);
      if (!members.isEmpty() || omittedCount > 0) {
        roles.put(
            formatRole(role),
            summarizeRole(members, omittedCount, (double) Math.max(1, paymentCount)));
      }
    }
    return roles;
  }

  static String formatRole(NodeId.Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private BenchReport.RoleUsage summarizeRole(
      List<ProcessUsage> members, int omittedCount, double paymentCount) {
    LongSummaryStatistics cpuNanos =
        members.stream().mapToLong(it -> it.cpuTime.toNanos()).summaryStatistics();
    long peakRssMib = members.stream().mapToLong(ProcessUsage::peakRssMib).max().orElse(0);
    return new BenchReport.RoleUsage(
        members.size(),
        omittedCount,
        BenchReport.round(cpuNanos.getSum() / 1e3 / paymentCount),
        BenchReport.round((double) cpuNanos.getSum() / elapsed.toNanos()),
        BenchReport.round((double) Math.max(0, cpuNanos.getMax()) / elapsed.toNanos()),
        peakRssMib == 0 ? null : peakRssMib,
        divideStorage(members, Storage::growthBytes, paymentCount),
        divideStorage(members, Storage::writtenBytes, paymentCount));
  }

  private static @Nullable Double divideStorage(
      List<ProcessUsage> members, ToLongFunction<Storage> figure, double paymentCount) {
    List<Storage> known = members.stream().map(it -> it.storage).filter(Objects::nonNull).toList();
    return known.isEmpty()
        ? null
        : BenchReport.round(known.stream().mapToLong(figure).sum() / paymentCount);
  }
}
