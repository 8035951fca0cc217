package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.peer.watchtower.Backoff;
import io.nereid.peer.watchtower.FinalityResolver;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import java.util.List;
import java.util.function.Consumer;

/**
 * Completes the debits that this zone's blocks show as pending: from the link if it delivers in
 * time, and otherwise from the recipient zone's watchtowers. Owned by the event loop.
 */
final class PendingDebits {
  private final ZoneContext context;
  private final ScopedLoop loop;
  private final Links links;

  private final FinalityResolver resolver;

  PendingDebits(ZoneContext context, ScopedLoop loop, Links links) {
    this.loop = loop;
    this.links = links;
    this.context = context;
    this.resolver = new FinalityResolver(context.watchtowers());
  }

  /** See {@link FinalityResolver#resolvePage}. */
  void resolvePage(StatePage page, ReadPriority priority, Reply<StatePage> reply) {
    if (page.states().stream().noneMatch(it -> it.status() == StateRecord.Status.PENDING)) {
      resolver.resolvePage(page, priority, reply);
      return;
    }
    Consumer<List<StateRecord>> onCompleted =
        loop.bind(
            states ->
                resolver.resolvePage(new StatePage(states, page.headSequence()), priority, reply));
    awaitLinks(
        page,
        loop.nanoTime() + ZoneLimits.CREDIT_READ_TIMEOUT.toNanos(),
        new Backoff(
            loop.getRandom(), ZoneLimits.MIN_CREDIT_POLL_DELAY, ZoneLimits.MAX_CREDIT_POLL_DELAY),
        () -> context.clients().completeRecords(context.getZone(), page.states(), onCompleted));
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
