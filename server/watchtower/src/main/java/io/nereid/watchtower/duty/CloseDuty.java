package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent.LinkPosition;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the ledger to close a peer zone that has left this zone's transfers pending and has posted
 * no books for half a challenge window. The peer then has a whole window more to answer.
 */
final class CloseDuty {
  /** The peer's received cursor has been {@code receivedCount}, too low, since {@code height}. */
  private record Stall(long receivedCount, long height) {}

  private final DutyContext context;
  private final ClaimQueue<Integer> queue;
  private final Map<Integer, Stall> stalls = new HashMap<>();

  CloseDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimQueue<>(context, "close", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void updateCursors(CursorView cursors) {
    for (int peer = 0; peer < cursors.links().size(); peer++) {
      long receivedCount = cursors.links().get(peer).peerReceivedCount();
      Stall stall = stalls.get(peer);
      if (context.getLink(peer).sentCount() <= receivedCount) {
        stalls.remove(peer);
      } else if (stall == null || stall.receivedCount != receivedCount) {
        stalls.put(peer, new Stall(receivedCount, cursors.height()));
      } else if (isSilent(peer)) {
        queue.addOnce(peer, context.schedule().getDelay(peer));
      }
    }
  }

  private boolean isSilent(int peer) {
    LedgerHead head = context.getLedgerHead();
    ZoneAccount account = head.getZone(peer);
    Stall stall = stalls.get(peer);
    return stall != null
        && !account.isSealed()
        && account.unacknowledgedSince() == 0
        && head.getHeight() - Math.max(stall.height, account.booksIncludedAt())
            >= context.genesis().challengeWindow() / 2;
  }

  private void buildClaims(List<Integer> peers, Consumer<@Nullable Map<Integer, Claim>> callback) {
    // A link is received in order, so its last debit is pending if any is.
    Map<Integer, LinkPosition> lastDebits = new TreeMap<>();
    for (int peer : peers) {
      if (isSilent(peer)) {
        lastDebits.put(peer, new LinkPosition(peer, context.getLink(peer).sentCount()));
      }
    }
    context.readClaims(
        List.copyOf(lastDebits.keySet()),
        (history, peer) -> {
          DebitEvidence pending =
              DebitDuty.findPendingDebit(history, Objects.requireNonNull(lastDebits.get(peer)));
          return pending == null ? null : new Claim.Close(pending);
        },
        callback);
  }
}
