package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the first of a host's addresses that accepts. The attempts overlap, so a silent
 * address costs only a short delay (RFC 8305). Owned by the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dial {
  /** The wait for an address before the next one is tried too. */
  private static final Duration ATTEMPT_DELAY = Duration.ofMillis(250);

  /** The wait for a lookup before stale addresses are tried. A failover may be waiting for it. */
  private static final Duration LOOKUP_DELAY = Duration.ofMillis(20);

  private final NettyEventLoop loop;
  private final Function<InetAddress, ChannelFuture> connector;
  private final Consumer<Channel> onConnect;
  private final Consumer<Throwable> onFailure;
  private final Deque<InetAddress> untriedAddresses = new ArrayDeque<>(2);
  private final List<InetAddress> triedAddresses = new ArrayList<>(2);
  private final List<Channel> attempts = new ArrayList<>(2);
  private Cancellable deadline = () -> {};
  private Cancellable nextAttempt = () -> {};
  private @Nullable Throwable lastFailure;
  private boolean isResolving;
  private boolean isDone;

  /** One of the callbacks runs once, and {@code onConnect} before anything is read. */
  Dial(
      NettyEventLoop loop,
      Function<InetAddress, ChannelFuture> connector,
      Consumer<Channel> onConnect,
      Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.connector = connector;
    this.onConnect = onConnect;
    this.onFailure = onFailure;
  }

  /** {@code timeout} includes the lookup. */
  void start(HostResolver resolver, String host, Duration timeout) {
    deadline = loop.scheduleCoarsely(timeout, () -> failWithTimeout(timeout));
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      addAddresses(List.of(literal));
      return;
    }
    isResolving = true;
    nextAttempt =
        loop.schedule(LOOKUP_DELAY, () -> addAddresses(resolver.listStaleAddresses(host)));
    resolver
        .resolveHost(host)
        .exceptionally(unknownHost -> resolver.listStaleAddresses(host))
        .thenAccept(
            addresses ->
                loop.execute(
                    () -> {
                      isResolving = false;
                      addAddresses(addresses);
                    }));
  }

  private void addAddresses(List<InetAddress> addresses) {
    untriedAddresses.clear();
    untriedAddresses.addAll(addresses);
    untriedAddresses.removeAll(triedAddresses);
    startAttempt();
  }

  private void startAttempt() {
    nextAttempt.cancel();
    if (isDone) {
      return;
    }
    InetAddress address = untriedAddresses.poll();
    if (address == null) {
      if (attempts.isEmpty() && !isResolving) {
        fail(lastFailure == null ? new UnknownHostException("unknown host") : lastFailure);
      }
      return;
    }
    triedAddresses.add(address);
    if (!untriedAddresses.isEmpty()) {
      nextAttempt = loop.schedule(ATTEMPT_DELAY, this::startAttempt);
    }
    ChannelFuture attempt = connector.apply(address);
    attempts.add(attempt.channel());
    attempt.addListener(
        result -> {
          if (result.isSuccess()) {
            loop.runGuarded(() -> succeed(attempt.channel()));
          } else {
            // If no socket could be opened, this runs on another thread.
            loop.execute(
                () -> {
                  attempts.remove(attempt.channel());
                  lastFailure = result.cause();
                  startAttempt();
                });
          }
        });
  }

  private void succeed(Channel channel) {
    if (!isDone) {
      attempts.remove(channel);
      finish();
      onConnect.accept(channel);
    }
  }

  private void failWithTimeout(Duration timeout) {
    String step = isResolving ? "DNS lookup" : "connection";
    fail(new ConnectTimeoutException(step + " timed out after " + timeout.toMillis() + " ms"));
  }

  private void fail(Throwable cause) {
    finish();
    onFailure.accept(cause);
  }

  private void finish() {
    isDone = true;
    deadline.cancel();
    nextAttempt.cancel();
    // A channel whose socket could not be opened has no event loop.
    attempts.stream().filter(Channel::isRegistered).forEach(Channel::close);
  }
}
