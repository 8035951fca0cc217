package io.nereid.testkit.load;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Reads accounts from their zones, with tokens that worker threads sign. */
final class AccountReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final LoadContext context;

  AccountReader(LoadContext context) {
    this.context = context;
  }

  /** Passes each view of the {@code count} accounts {@code accountAt(0..)} to {@code receiver}. */
  CompletableFuture<Void> readAccounts(
      int count,
      IntUnaryOperator accountAt,
      ObjIntConsumer<ChannelView> receiver,
      IntConsumer progressListener) {
    return ChunkedJob.run(
        context.getLoop(),
        count,
        (from, to) -> readChunk(IntStream.range(from, to).map(accountAt).toArray(), receiver),
        progressListener);
  }

  private CompletableFuture<Void> readChunk(int[] accounts, ObjIntConsumer<ChannelView> receiver) {
    EventLoop loop = context.getLoop();
    long expiresAt = loop.currentTimeMillis() + ReadAuthorization.MAX_LIFETIME_MILLIS / 2;
    CompletableFuture<List<ReadAuthorization>> tokens = new CompletableFuture<>();
    loop.compute(
        () -> Arrays.stream(accounts).mapToObj(account -> signToken(account, expiresAt)).toList(),
        tokens::complete);
    return tokens
        .thenCompose(signed -> context.submitters().getFirst().readChannels(signed, TIMEOUT))
        .thenAccept(
            views -> {
              for (int i = 0; i < accounts.length; i++) {
                context.observer().onChannelRead(accounts[i], views.get(i));
                receiver.accept(views.get(i), accounts[i]);
              }
            });
  }

  private ReadAuthorization signToken(int account, long expiresAt) {
    var request =
        new ReadAuthorization.Request(
            context.getNetwork().getNetworkId(), context.keys().getAddress(account), expiresAt);
    return ReadAuthorization.sign(request, context.keys().getSigningKey(account), null);
  }
}
