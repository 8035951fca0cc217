package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The zones' slices and bonds, and the netting between them.
 *
 * <p>No slice falls below {@code -bond}. What a zone has signed as sent is a debt until its slice
 * and bond cover it, so a stolen key can move only the money of its own zone.
 */
final class Pool {
  /** A zone's money, and its debts by creditor zone. */
  record Snapshot(Int128 slice, Int128 bond, List<Int128> debts) {}

  private Int128[] slices;
  private Int128[] bonds;

  /** By debtor, then by creditor. Every amount is positive. */
  private final List<NavigableMap<Integer, Int128>> debts = new ArrayList<>();

  Pool(List<Snapshot> zones) {
    slices = zones.stream().map(Snapshot::slice).toArray(Int128[]::new);
    bonds = zones.stream().map(Snapshot::bond).toArray(Int128[]::new);
    for (int debtor = 0; debtor < zones.size(); debtor++) {
      debts.add(new TreeMap<>());
      for (int creditor = 0; creditor < zones.size(); creditor++) {
        addDebt(debtor, creditor, zones.get(debtor).debts.get(creditor));
      }
    }
  }

  List<Snapshot> takeSnapshot() {
    return IntStream.range(0, slices.length)
        .mapToObj(zone -> new Snapshot(slices[zone], bonds[zone], listDebts(zone)))
        .toList();
  }

  Int128 getSlice(int zone) {
    return slices[zone];
  }

  Int128 getBond(int zone) {
    return bonds[zone];
  }

  Int128 getDebt(int debtor, int creditor) {
    return debts.get(debtor).getOrDefault(creditor, Int128.ZERO);
  }

  Int128 computeTotal() {
    return Arrays.stream(slices).reduce(Int128.ZERO, Int128::add);
  }

  void addZone(long bond) {
    int zone = slices.length;
    slices = Arrays.copyOf(slices, zone + 1);
    bonds = Arrays.copyOf(bonds, zone + 1);
    slices[zone] = Int128.ZERO;
    bonds[zone] = Int128.of(bond);
    debts.add(new TreeMap<>());
  }

  void addDeposit(int zone, long amount) {
    slices[zone] = slices[zone].add(amount);
  }

  void addBond(int zone, long amount) {
    bonds[zone] = bonds[zone].add(amount);
  }

  void addDebt(int debtor, int creditor, Int128 amount) {
    if (amount.signum() > 0) {
      debts.get(debtor).merge(creditor, amount, Int128::add);
    }
  }

  /**
   * Takes {@code amount} out of the pool, if the zone's slice and bond cover all of it, or those of
   * all {@code sharingZones} if it is one of them.
   */
  boolean tryPayOut(int zone, long amount, List<Integer> sharingZones) {
    List<Integer> sources = sharingZones.contains(zone) ? sharingZones : List.of(zone);
    if (Int128.of(amount)
        .isGreaterThan(sources.stream().map(this::getFunds).reduce(Int128.ZERO, Int128::add))) {
      return false;
    }
    gatherFunds(zone, Int128.of(amount), sources);
    slices[zone] = slices[zone].subtract(amount);
    return true;
  }

  /**
   * Settles every debt that can be covered. {@code sharingZones} are in the fallback, where nobody
   * can tell which of them holds the money for an unnetted transfer, so they settle as one zone.
   */
  void settleDebts(List<Integer> sharingZones) {
    settleFromOwnFunds();
    sharingZones.forEach(zone -> sharingZones.forEach(debts.get(zone)::remove));
    for (int zone : sharingZones) {
      gatherFunds(
          zone, debts.get(zone).values().stream().reduce(Int128.ZERO, Int128::add), sharingZones);
      settleFromOwnFunds();
    }
  }

  /** Moves funds from {@code sources} to {@code zone} until it has {@code amount}, or they none. */
  private void gatherFunds(int zone, Int128 amount, List<Integer> sources) {
    for (int source : sources) {
      Int128 moved = amount.subtract(getFunds(zone)).min(getFunds(source)).max(Int128.ZERO);
      slices[source] = slices[source].subtract(moved);
      slices[zone] = slices[zone].add(moved);
    }
  }

  /**
   * Cycles of debts cancel without funds. Then debtors pay before their creditors do, so money
   * passes through any number of zones in one call.
   */
  private void settleFromOwnFunds() {
    LinkedHashSet<Integer> creditorsFirst = new LinkedHashSet<>();
    for (int zone = 0; zone < slices.length; zone++) {
      boolean sorted = false;
      while (!sorted) {
        sorted = sortOrCancelCycle(zone, new ArrayList<>(), creditorsFirst);
      }
    }
    for (int debtor : creditorsFirst.reversed()) {
      for (int creditor : List.copyOf(debts.get(debtor).keySet())) {
        transfer(debtor, creditor, getDebt(debtor, creditor).min(getFunds(debtor)));
      }
    }
  }

  /**
   * Appends to {@code sorted} the zones reachable from {@code zone}, each after its creditors.
   * Returns false if it cancelled a cycle instead, which removes at least one debt.
   */
  private boolean sortOrCancelCycle(int zone, List<Integer> path, Set<Integer> sorted) {
    if (sorted.contains(zone)) {
      return true;
    }
    int cycleStart = path.indexOf(zone);
    path.add(zone);
    if (cycleStart >= 0) {
      cancelCycle(path.subList(cycleStart, path.size()));
      return false;
    }
    for (int creditor : debts.get(zone).keySet()) {
      if (!sortOrCancelCycle(creditor, path, sorted)) {
        return false;
      }
    }
    path.removeLast();
    sorted.add(zone);
    return true;
  }

  /** The first and last elements of {@code cycle} are the same zone. */
  private void cancelCycle(List<Integer> cycle) {
    Int128 amount = getDebt(cycle.get(0), cycle.get(1));
    for (int i = 2; i < cycle.size(); i++) {
      amount = amount.min(getDebt(cycle.get(i - 1), cycle.get(i)));
    }
    for (int i = 1; i < cycle.size(); i++) {
      transfer(cycle.get(i - 1), cycle.get(i), amount);
    }
  }

  private void transfer(int debtor, int creditor, Int128 amount) {
    Int128 remainder = getDebt(debtor, creditor).subtract(amount);
    debts.get(debtor).remove(creditor);
    addDebt(debtor, creditor, remainder);
    slices[debtor] = slices[debtor].subtract(amount);
    slices[creditor] = slices[creditor].add(amount);
  }

  private Int128 getFunds(int zone) {
    return slices[zone].add(bonds[zone]);
  }

  private List<Int128> listDebts(int debtor) {
    return IntStream.range(0, slices.length).mapToObj(zone -> getDebt(debtor, zone)).toList();
  }
}
