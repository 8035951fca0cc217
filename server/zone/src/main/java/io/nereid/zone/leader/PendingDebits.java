package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.peer.watchtower.Backoff;
import io.nereid.peer.watchtower.FinalityResolver;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.List;

/**
 * Completes the debits that this zone's blocks show as pending: from the link if it delivers in
 * time, and otherwise from the recipient zone's watchtowers. Owned by the event loop.
 */
final class PendingDebits {
  /** How long a read waits for a countersignature over a link that is up. */
  private static final Duration LINK_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final Links links;
  private final RecentOutcomes recent;
  private final FinalityResolver resolver;

  PendingDebits(ZoneContext context, EventLoop loop, Links links, RecentOutcomes recent) {
    this.loop = loop;
    this.links = links;
    this.recent = recent;
    this.resolver = new FinalityResolver(context.watchtowers());
  }

  /** See {@link FinalityResolver#resolvePage}. */
  void resolvePage(StatePage page, ReadPriority priority, Reply<StatePage> reply) {
    awaitLinks(
        page,
        loop.nanoTime() + LINK_TIMEOUT.toNanos(),
        new Backoff(loop.getRandom(), MIN_POLL_DELAY, MAX_POLL_DELAY),
        () -> {
          List<StateRecord> states = page.states().stream().map(recent::completeRecord).toList();
          resolver.resolvePage(new StatePage(states, page.headSequence()), priority, reply);
        });
  }

  private void awaitLinks(StatePage page, long deadlineNanos, Backoff backoff, Runnable onDone) {
    if (deadlineNanos - loop.nanoTime() > 0 && page.states().stream().anyMatch(this::awaitsLink)) {
      loop.schedule(backoff.takeDelay(), () -> awaitLinks(page, deadlineNanos, backoff, onDone));
    } else {
      onDone.run();
    }
  }

  private boolean awaitsLink(StateRecord record) {
    return record.status() == StateRecord.Status.PENDING
        && links
            .getLink(record.terms().recipient().zone())
            .awaitsCredit(record.state().debit().linkSequence());
  }
}
