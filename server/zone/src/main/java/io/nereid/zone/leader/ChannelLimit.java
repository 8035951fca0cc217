package io.nereid.zone.leader;

import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.PeerChannels.RecipientStatus;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transfer that would open a channel in a full zone, unless {@link ChannelReserve} admits
 * it. The recipient's zone can never refuse, so a transfer to a full peer waits here, before its
 * verification, until that peer has said whether the recipient exists. See
 * journal/channel-limit.md. Owned by the event loop.
 */
final class ChannelLimit {
  private static final class Deferred {
    final Request request;
    boolean awaitsAnswer;

    Deferred(Request request, boolean awaitsAnswer) {
      this.request = request;
      this.awaitsAnswer = awaitsAnswer;
    }
  }

  private final ZoneContext context;
  private final ZoneState state;
  private final Links links;
  private final ChannelReserve reserve;
  private final Consumer<Request> onReady;

  /** The deferred pipelines, each in order, by the next state of its last transfer. */
  private final Map<Hash, Deque<Deferred>> pipelines = new HashMap<>();

  private int deferredCount;

  ChannelLimit(
      ZoneContext context,
      EventLoop loop,
      ZoneState state,
      Links links,
      Consumer<Request> onReady) {
    this.context = context;
    this.state = state;
    this.links = links;
    this.reserve = new ChannelReserve(context, loop);
    this.onReady = onReady;
  }

  /** Returns how many transfers that may open a channel each peer may have in flight. */
  static int computeAllowance(ZoneContext context, ZoneState state) {
    int peerCount = context.getZoneCount() - 1;
    return isZoneFull(context, state)
        ? 0
        : Math.max(1, context.options().getMaxOvershoot() / peerCount);
  }

  static boolean hasReserve(ZoneContext context, ZoneState state) {
    return state.getChannelCount() < context.options().getChannelCeiling();
  }

  private static boolean isZoneFull(ZoneContext context, ZoneState state) {
    return state.getChannelCount() >= context.options().maxChannels();
  }

  /**
   * Passes {@code request} to {@code onReady}, once it and its predecessors have the answers that
   * they need. Returns false instead if too many requests wait already.
   */
  boolean tryEnqueue(Request request) {
    Transfer terms = request.terms();
    Link link = findLink(terms);
    boolean needsAnswer =
        link != null && !link.getChannels().mayOpenChannel() && isUndecided(terms);
    if (needsAnswer && link != null && link.isDown()) {
      request.recipientStatus = RecipientStatus.UNREACHABLE;
      needsAnswer = false;
    }
    if (!needsAnswer && (deferredCount == 0 || !pipelines.containsKey(terms.priorStateHash()))) {
      onReady.accept(request);
      return true;
    }
    if (deferredCount >= ZoneLimits.MAX_RECIPIENT_WAITERS) {
      return false;
    }
    deferRequest(request, needsAnswer ? link : null);
    return true;
  }

  /**
   * Sets the refusal, if any, of a request that is about to be proposed. Returns false if it needs
   * an answer that it did not need on arrival.
   */
  boolean tryPropose(Request request) {
    Transfer terms = request.terms();
    Link link = findLink(terms);
    if (link == null) {
      if (terms.isSameZone()
          && isZoneFull(context, state)
          && state.findChannel(terms.recipient().key()) == null
          && !(hasReserve(context, state) && tryUseReserve(terms))) {
        request.refusal = RefusalReason.CHANNEL_LIMIT;
      }
      return true;
    }
    PeerChannels channels = link.getChannels();
    RecipientStatus status = request.recipientStatus;
    if (status != RecipientStatus.OPEN
        && !channels.mayOpenChannel()
        && !(status == RecipientStatus.RESERVABLE && channels.isFull() && tryUseReserve(terms))) {
      if (status == RecipientStatus.ABSENT || status == RecipientStatus.RESERVABLE) {
        request.refusal = channels.isFull() ? RefusalReason.CHANNEL_LIMIT : RefusalReason.LINK_FULL;
      } else if (status == RecipientStatus.UNREACHABLE || link.isDown()) {
        request.refusal = RefusalReason.LINK_DOWN;
      } else {
        return false;
      }
    }
    channels.onProposed();
    return true;
  }

  void onApplied(Request request) {
    Link link = findLink(request.terms());
    if (link != null) {
      link.getChannels().onApplied();
    }
  }

  private boolean tryUseReserve(Transfer terms) {
    return reserve.tryOpenChannel(state.getChannel(terms.sender()), terms);
  }

  /** Appends {@code request} to its pipeline, and asks {@code link}'s peer unless that is null. */
  private void deferRequest(Request request, @Nullable Link link) {
    Transfer terms = request.terms();
    Deque<Deferred> pipeline =
        Objects.requireNonNullElseGet(pipelines.remove(terms.priorStateHash()), ArrayDeque::new);
    Deferred deferred = new Deferred(request, link != null);
    pipeline.add(deferred);
    pipelines.put(terms.nextStateHash(), pipeline);
    deferredCount++;
    if (link != null) {
      context.metrics().recipientQueryCount++;
      link.getChannels()
          .queryRecipient(
              terms.recipient().key(),
              status -> {
                request.recipientStatus = status;
                deferred.awaitsAnswer = false;
                releasePipeline(pipeline);
              });
    }
  }

  private void releasePipeline(Deque<Deferred> pipeline) {
    while (!pipeline.isEmpty() && !pipeline.getFirst().awaitsAnswer) {
      Request request = pipeline.removeFirst().request;
      pipelines.remove(request.terms().nextStateHash(), pipeline);
      deferredCount--;
      onReady.accept(request);
    }
  }

  /** Returns false for a resubmission and for an unknown sender, which open no channel. */
  private boolean isUndecided(Transfer terms) {
    Channel sender = state.findChannel(terms.sender().key());
    return sender != null && terms.sequence() > sender.sequence();
  }

  private @Nullable Link findLink(Transfer terms) {
    return terms.isSameZone() || terms.isWithdrawal()
        ? null
        : links.getLink(terms.recipient().zone());
  }
}
