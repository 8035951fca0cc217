package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the seal countdown of a peer zone that has posted no books for half a challenge window,
 * while this zone's transfers to it are pending or its transfers to this zone are not netted. The
 * peer then has a whole window more to answer.
 */
final class CloseDuty {
  /** The ledger has known only {@code settledCount} of a link's transfers since {@code height}. */
  private record Stall(long settledCount, long height) {}

  private final DutyContext context;
  private final ClaimSubmitter<LinkSide> queue;
  private final Map<LinkSide, Stall> stalls = new HashMap<>();

  CloseDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimSubmitter<>(
            context, "close", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void updateCursors(CursorView cursors) {
    for (LinkSide side : LinkSide.listAll(cursors.links().size())) {
      long settledCount = side.countSettled(cursors);
      Stall stall = stalls.get(side);
      if (side.countTransfers(context) <= settledCount) {
        stalls.remove(side);
      } else if (stall == null || stall.settledCount != settledCount) {
        stalls.put(side, new Stall(settledCount, cursors.height()));
      } else if (isSilent(side)) {
        queue.addOnce(side, context.schedule().getDelay(side.peer()));
      }
    }
  }

  private boolean isSilent(LinkSide side) {
    LedgerHead head = context.getLedgerHead();
    if (!head.hasZone(side.peer())) {
      return false;
    }
    ZoneAccount account = head.getZone(side.peer());
    Stall stall = stalls.get(side);
    return stall != null
        && !account.isSealed()
        && account.unacknowledgedSince() == 0
        && head.getHeight() - Math.max(stall.height, account.booksIncludedAt())
            >= context.genesis().challengeWindow() / 2;
  }

  private void buildClaims(List<LinkSide> sides, Consumer<@Nullable Claims<LinkSide>> callback) {
    // A link is received and netted in order, so its last transfer is unsettled if any is.
    Map<LinkSide, Long> lastSequences = new LinkedHashMap<>();
    sides.stream()
        .filter(this::isSilent)
        .forEach(side -> lastSequences.put(side, side.countTransfers(context)));
    context.readClaims(
        List.copyOf(lastSequences.keySet()),
        (history, side) -> {
          Claim.Payments last =
              side.readPayments(history, Objects.requireNonNull(lastSequences.get(side)), 1);
          if (side.incoming()) {
            return last;
          }
          return last.debits().isEmpty() ? null : new Claim.Close(last.debits().getFirst());
        },
        callback);
  }
}
