package io.nereid.zone.leader;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a leader the ledger's keys, the newest epoch, and the events that it has not consumed. */
final class LedgerFollower {
  private final ZoneContext context;
  private final ScopedLoop loop;
  private final Runnable onInput;
  private KeyRegistry registry;

  /** The head that {@link #registry} is from, or null for the genesis. */
  private @Nullable LedgerHead registryHead;

  private Int128 netDebitCap;
  private @Nullable LedgerHead head;
  private @Nullable SignedLedgerHeader newestHeader;
  private Batch.@Nullable LedgerUpdate update;
  private long proposedEpoch;
  private long fetchedHeight;
  private boolean fetching;

  LedgerFollower(ZoneContext context, ScopedLoop loop, ZoneStateMachine machine, Runnable onInput) {
    this.context = context;
    this.loop = loop;
    this.onInput = onInput;
    registry = KeyRegistry.fromGenesis(context.genesis());
    netDebitCap = machine.getNetDebitCap();
    newestHeader = machine.getEpochHeader();
    if (newestHeader != null) {
      context.ledger().reportStoredHeader(newestHeader);
    }
    proposedEpoch = machine.getState().getHead().epoch();
    fetchedHeight = machine.getState().getHead().ledgerHeight();
  }

  /** Takes a head that arrived in this term, and so after the ledger confirmed the zone's epoch. */
  void onHead(LedgerHead newHead) {
    setHead(newHead);
    adoptHeader(newHead.signedHeader());
  }

  /**
   * Takes a head that may be from a fork of the ledger, and so must not become the epoch. The
   * blocks that it leads to arrive only once the ledger has confirmed the zone's epoch.
   */
  void setHead(LedgerHead newHead) {
    head = newHead;
    refreshRegistry();
    ZoneAccount account = newHead.getZone(context.getZone());
    netDebitCap = account.bond();
    if (fetchedHeight == 0
        && !fetching
        && account.booksHeight() == 0
        && account.booksLedgerHeight() > 0) {
      // An added zone has no event in the blocks before its registration.
      fetchedHeight = account.booksLedgerHeight();
      update = new Batch.LedgerUpdate(1, fetchedHeight, List.of());
      adoptHeader(newHead.signedHeader());
    }
    fetchBlocks();
  }

  /** Adopts the group's newest keys, which come from another replica during a ledger outage. */
  void refreshRegistry() {
    LedgerHead confirmed = context.registryStore().getConfirmedHead();
    if (confirmed != null && confirmed.getHeight() > getRegistryHeight()) {
      boolean wasCurrent = hasCurrentRegistry();
      registryHead = confirmed;
      registry = confirmed.toRegistry();
      if (!wasCurrent) {
        onInput.run();
      }
    }
  }

  /**
   * Returns whether {@link #getRegistry} covers every ledger block that the zone has consumed. The
   * log holds that height, so no lost disk or outdated peer makes a retired key valid again.
   */
  boolean hasCurrentRegistry() {
    return getRegistryHeight() >= fetchedHeight;
  }

  private long getRegistryHeight() {
    return registryHead == null ? 0 : registryHead.getHeight();
  }

  KeyRegistry getRegistry() {
    return registry;
  }

  Int128 getNetDebitCap() {
    return netDebitCap;
  }

  /** A batch that follows a true result is in an epoch whose ledger block has {@code zone}. */
  boolean isRegistered(int zone) {
    if (zone < context.genesis().zones().size()) {
      return true;
    }
    // An added zone's books start at its registration, so they date it if the head is later.
    return registryHead != null
        && registryHead.hasZone(zone)
        && (registryHead.getHeight() <= getNewestEpoch()
            || registryHead.getZone(zone).booksLedgerHeight() < getNewestEpoch());
  }

  boolean isSealed(int zone) {
    return zone < registry.getZoneCount() && registry.statuses().get(zone).sealed();
  }

  @Nullable SignedLedgerHeader getNewestHeader() {
    return newestHeader;
  }

  /** Returns the epoch that the zone is in after the next batch. */
  long getNewestEpoch() {
    return Math.max(proposedEpoch, newestHeader == null ? 0 : newestHeader.header().height());
  }

  boolean hasInput() {
    return update != null || getNewestEpoch() > proposedEpoch;
  }

  @Nullable SignedLedgerHeader takeEpochHeader() {
    if (getNewestEpoch() == proposedEpoch) {
      return null;
    }
    proposedEpoch = getNewestEpoch();
    return newestHeader;
  }

  Batch.@Nullable LedgerUpdate takeUpdate() {
    Batch.LedgerUpdate taken = update;
    update = null;
    fetchBlocks();
    return taken;
  }

  /** {@code header} must be verified. */
  void adoptHeader(SignedLedgerHeader header) {
    if (newestHeader == null || header.header().height() > newestHeader.header().height()) {
      newestHeader = header;
      onInput.run();
    }
  }

  private void fetchBlocks() {
    if (!fetching && update == null && head != null && head.getHeight() > fetchedHeight) {
      fetching = true;
      context.ledger().fetchBlocks(fetchedHeight + 1, loop.bind(this::onBlocks));
    }
  }

  private void onBlocks(List<LedgerBlock> blocks) {
    fetching = false;
    // The log is about to hold this height, so a later leader needs keys that are as recent.
    context.registryStore().onLedgerHead(blocks.getLast().head(), true);
    long fromHeight = fetchedHeight + 1;
    List<LedgerEvent> events = new ArrayList<>();
    for (LedgerBlock block : blocks) {
      block.events().stream()
          .filter(event -> event.zone() == context.getZone())
          .forEach(events::add);
      fetchedHeight = block.head().getHeight();
      if (events.size() >= ZoneLimits.MAX_EVENTS_PER_UPDATE) {
        break;
      }
    }
    update = new Batch.LedgerUpdate(fromHeight, fetchedHeight, events);
    adoptHeader(blocks.getLast().head().signedHeader());
    onInput.run();
  }
}
