package io.nereid.watchtower.duty;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Defends the users of a watchtower's zones on the ledger. Duties store only derived totals: they
 * read the contract's exits and cursors at each start, and follow the ledger's blocks from there.
 * Owned by the event loop.
 */
public final class Duties {
  private final LedgerClient ledger;
  private final Map<Integer, ZoneDuties> zones = new TreeMap<>();
  private boolean started;
  private long followedHeight;

  public Duties(
      Environment env,
      Genesis genesis,
      Topology topology,
      LedgerClient ledger,
      List<ZoneArchive> archives,
      WatchtowerCredentials credentials) {
    this.ledger = ledger;
    SenderSequences senders = new SenderSequences(env.loop()::getRandom, SenderSequences.MAX_SLOTS);
    for (ZoneArchive archive : archives) {
      List<NodeId> watchtowers = topology.getWatchtowers(archive.getZone());
      int index = watchtowers.indexOf(env.network().getLocalNode());
      Schedule schedule = new Schedule(index, genesis.blockIntervalMillis());
      zones.put(
          archive.getZone(),
          new ZoneDuties(
              new DutyContext(env, genesis, ledger, archive, watchtowers, schedule),
              credentials,
              senders));
      archive.addBlockListener(this::checkConflicts);
    }
    env.metrics()
        .registerGauge(
            "nereid_watchtower_followed_ledger_height",
            "The last ledger block whose events the duties have processed.",
            this::getFollowedHeight);
    ledger.followHead(this::handleHead);
    completeTotals(env.loop());
    flushTotals(env.loop());
  }

  /** Returns the last ledger block whose events are processed; 0 while exits are being loaded. */
  public long getFollowedHeight() {
    return followedHeight;
  }

  /** Returns the comparison of {@code zone}'s exit payouts, or null if it is behind the epoch. */
  public @Nullable ExitAttestation findAttestation(int zone, long epoch) {
    return Objects.requireNonNull(zones.get(zone)).findAttestation(epoch);
  }

  /** Reads for one zone at a time, which leaves the other read threads to the claims. */
  private void completeTotals(EventLoop loop) {
    List<TotalsTable> incomplete =
        zones.values().stream()
            .map(ZoneDuties::getTotalsTable)
            .filter(TotalsTable::canReadMissingBlocks)
            .toList();
    Consumer<Boolean> repeat =
        progressed ->
            loop.schedule(
                progressed ? Duration.ZERO : WatchtowerLimits.TOTALS_CHECK_PERIOD,
                () -> completeTotals(loop));
    if (incomplete.isEmpty()) {
      repeat.accept(false);
    } else {
      incomplete.get(loop.getRandom().nextInt(incomplete.size())).readMissingBlocks(repeat);
    }
  }

  /**
   * Flushes one zone at a time: equally loaded zones are all due at once, and each flush holds its
   * whole file in the heap.
   */
  private void flushTotals(EventLoop loop) {
    List<TotalsTable> due =
        zones.values().stream()
            .map(ZoneDuties::getTotalsTable)
            .filter(TotalsTable::isFlushDue)
            .toList();
    if (due.isEmpty()) {
      loop.schedule(WatchtowerLimits.TOTALS_CHECK_PERIOD, () -> flushTotals(loop));
    } else {
      due.get(loop.getRandom().nextInt(due.size()))
          .flush(
              () -> loop.schedule(WatchtowerLimits.TOTALS_FLUSH_INTERVAL, () -> flushTotals(loop)));
    }
  }

  private void checkConflicts(ProvenBlock block) {
    ZoneDuties signer = Objects.requireNonNull(zones.get(block.getHeader().zone()));
    for (int index = 0; index < block.getHeader().entryCount(); index++) {
      Entry entry = block.getEntry(index);
      if (entry instanceof Entry.Debit debit) {
        signer.getConflictDetector().checkDebit(debit.transfer().terms());
      } else if (entry instanceof Entry.Arrival arrival) {
        ZoneDuties source = zones.get(arrival.source().header().zone());
        if (source != null) {
          source.getConflictDetector().checkArrival(block, index);
        }
      }
    }
  }

  private void handleHead(LedgerHead head) {
    if (!started) {
      started = true;

      loadExits(new ArrayDeque<>(zones.values()), head.getHeight());
    }
    zones.values().forEach(ZoneDuties::handleHead);
  }

  /** The pages are at least as new as {@code height}; applying an event twice changes nothing. */
  private void loadExits(Deque<ZoneDuties> remaining, long height) {
    if (remaining.isEmpty()) {
      advanceHeight(height);
      fetchNextBlocks();
    } else {
      remaining.removeFirst().loadExits(() -> loadExits(remaining, height));
    }
  }

  private void fetchNextBlocks() {
    ledger.fetchBlocks(
        followedHeight + 1,
        blocks -> {
          blocks.forEach(this::applyBlock);
          fetchNextBlocks();
        });
  }

  private void applyBlock(LedgerBlock block) {
    for (LedgerEvent event : block.events()) {
      ZoneDuties zone = zones.get(event.zone());
      if (zone != null) {
        zone.applyEvent(event);
      }
    }
    advanceHeight(block.head().getHeight());
  }

  private void advanceHeight(long height) {
    followedHeight = height;
    zones.values().forEach(zone -> zone.finishLedgerBlock(height));
  }
}
