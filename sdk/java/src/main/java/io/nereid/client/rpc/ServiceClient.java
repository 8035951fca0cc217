package io.nereid.client.rpc;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.ServiceToken;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests of a compliance key or a feed key. Owned by the event loop. */
public final class ServiceClient {
  /** A token is signed again after this long. */
  private static final long TOKEN_REUSE_MILLIS = 30_000;

  private static final int MAX_EMPTY_PAGES = 8;
  private static final Duration PEER_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final Codec<FeedPage> PAGE = Codec.of(FeedPage.class).withVersion(1);

  private final NetworkClient network;
  private final SigningKey key;

  /** By zone, how many answers in a row had no block. */
  private final Map<Integer, Integer> emptyCounts = new HashMap<>();

  private String token = "";
  private long tokenTime;

  public ServiceClient(NetworkClient network, SigningKey key) {
    this.network = network;
    this.key = key;
  }

  public CompletableFuture<PolicyView> readPolicy(Address channel, Duration timeout) {
    ServerGroup servers = network.getZone(channel.zone()).getServers();
    return network
        .getSeals()
        .guardCall(
            channel.zone(),
            servers.selector(),
            timeout,
            () ->
                fetch(
                    servers,
                    "/v1/channels/" + channel + "/policy",
                    Map.of(),
                    Codec.of(PolicyView.class).withVersion(1),
                    timeout));
  }

  /** Completes once no debit of {@code channel} can be signed, or can be again. Its limits stay. */
  public CompletableFuture<PolicyOrder.Terms> setFrozen(
      Address channel, boolean isFrozen, Duration timeout) {
    return changePolicy(
        channel, unused -> isFrozen, limits -> limits, Deadline.after(network.getLoop(), timeout));
  }

  /** Completes once {@code limits} apply to the debits of {@code channel}. Null removes them. */
  public CompletableFuture<PolicyOrder.Terms> setLimits(
      Address channel, @Nullable Limits limits, Duration timeout) {
    return changePolicy(
        channel,
        isFrozen -> isFrozen,
        unused -> limits,
        Deadline.after(network.getLoop(), timeout));
  }

  /**
   * Returns the next released blocks after {@code cursor}, or none if a watchtower has no later
   * one. Their entries are verified against the zone's signature, and their chain against the
   * cursor. The signatures that no entry's leaf covers, of payers and of earlier headers, are
   * verified too.
   */
  public CompletableFuture<List<ProvenBlock>> readBlocks(FeedCursor cursor, Duration timeout) {
    int zone = cursor.zone();
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    Map<String, String> query = Map.of("from", Long.toString(cursor.height() + 1));
    String path = "/v1/zones/" + zone + "/blocks";
    return fetch(network.getWatchtowers(zone), path, query, PAGE, timeout)
        .thenCompose(
            page ->
                isPeerCheckDue(zone, page)
                    ? askEachWatchtower(zone, path, query)
                    : CompletableFuture.completedFuture(page))
        .thenCompose(page -> verifyBlocks(cursor, page.blocks(), deadline));
  }

  /** A watchtower that is cut off from its zone answers too, and would hide every later block. */
  private boolean isPeerCheckDue(int zone, FeedPage page) {
    int emptyCount = page.blocks().isEmpty() ? emptyCounts.getOrDefault(zone, 0) + 1 : 0;
    if (emptyCount < MAX_EMPTY_PAGES) {
      emptyCounts.put(zone, emptyCount);
    }
    return emptyCount >= MAX_EMPTY_PAGES;
  }

  private CompletableFuture<FeedPage> askEachWatchtower(
      int zone, String path, Map<String, String> query) {
    CompletableFuture<FeedPage> first = new CompletableFuture<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (ServerGroup watchtower : network.getWatchtowers(zone).split()) {
      reads.add(
          fetch(watchtower, path, query, PAGE, PEER_CHECK_TIMEOUT)
              .thenAccept(
                  page -> {
                    if (!page.blocks().isEmpty()) {
                      first.complete(page);
                    }
                  })
              .exceptionally(unused -> null));
    }
    return Futures.joinAll(reads)
        .thenApply(
            unused -> {
              emptyCounts.compute(zone, (ignored, count) -> first.isDone() ? count : null);
              return first.getNow(new FeedPage(List.of()));
            })
        .applyToEither(first, page -> page);
  }

  private CompletableFuture<List<ProvenBlock>> verifyBlocks(
      FeedCursor cursor, List<SignedBlock> blocks, Deadline deadline) {
    if (blocks.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    // One loop serves every zone, so hashing on it would bound the rate of the whole feed.
    return Futures.compute(network.getLoop(), () -> proveBlocks(cursor, blocks))
        .thenCompose(
            proven ->
                verifySignatures(cursor.zone(), blocks, deadline).thenApply(unused -> proven));
  }

  private static List<ProvenBlock> proveBlocks(FeedCursor cursor, List<SignedBlock> blocks) {
    FeedCursor position = cursor;
    for (SignedBlock block : blocks) {
      position = position.advanceTo(block.header());
    }
    return blocks.stream().map(ProvenBlock::of).toList();
  }

  private CompletableFuture<Void> verifySignatures(
      int zone, List<SignedBlock> blocks, Deadline deadline) {
    RefreshingVerifier verifier = network.getVerifier();
    return CompletableFuture.allOf(
        verifier.verifyAll(
            zone,
            blocks,
            (keys, block) -> {
              keys.verifyHeader(block.signedHeader());
              keys.getRegistry().requireUsable(block.header());
            },
            deadline),
        verifier.verifyAll(
            zone,
            blocks.stream().flatMap(block -> block.entries().stream()).toList(),
            ServiceClient::verifyTransfer,
            deadline));
  }

  /**
   * A leaf has only the transfer's id, which covers its opening and its grant, but no signature.
   */
  private static void verifyTransfer(EvidenceVerifier keys, Entry entry) {
    if (entry instanceof Entry.Debit debit) {
      keys.verifyTransfer(debit.transfer());
      VerificationException.require(
          debit.transfer().terms().isOpenedBy(debit.opening()),
          "the opening does not match next_state_hash of transfer %s",
          debit.transfer().id());
    } else if (entry instanceof Entry.Credit credit) {
      keys.verifyTransfer(credit.transfer());
    }
  }

  /** Reads and orders again if another key's order takes the number, so that neither is lost. */
  private CompletableFuture<PolicyOrder.Terms> changePolicy(
      Address channel,
      Predicate<Boolean> frozen,
      Function<@Nullable Limits, @Nullable Limits> limits,
      Deadline deadline) {
    return Futures.repeatUntilPresent(
        network.getLoop(),
        () ->
            readPolicy(channel, deadline.getRemaining())
                .thenCompose(
                    view -> {
                      PolicyOrder.Terms prior =
                          view.policy() == null ? null : view.policy().terms();
                      PolicyOrder order =
                          new PolicyOrder.Terms(
                                  network.getNetworkId(),
                                  channel,
                                  view.computeNextNumber(),
                                  view.computePriorHash(),
                                  Hash.generate(network.getLoop().getRandom()),
                                  key.getPublicKey(),
                                  frozen.test(prior != null && prior.frozen()),
                                  limits.apply(prior == null ? null : prior.limits()))
                              .sign(key);
                      return Futures.emptyOn(
                          ErrorCode.ORDER_REJECTED,
                          new GrantClient(network)
                              .logOrder(
                                  channel,
                                  "/v1/policy-orders",
                                  order,
                                  new Entry.PolicySet(order),
                                  deadline.getRemaining())
                              .thenApply(unused -> order.terms()));
                    }));
  }

  private <T> CompletableFuture<T> fetch(
      ServerGroup servers,
      String path,
      Map<String, String> query,
      Codec<T> codec,
      Duration timeout) {
    return network
        .getClock()
        .readTime()
        .thenCompose(
            time -> {
              Map<String, String> headers =
                  Map.of(
                      "authorization",
                      getToken(time.toEpochMilli()),
                      "accept",
                      BatchFormat.CONTENT_TYPE);
              return servers.fetch(
                  new HttpRequest("GET", path, query, headers, Bytes.EMPTY),
                  codec::decode,
                  timeout);
            });
  }

  private String getToken(long now) {
    if (token.isEmpty() || Math.abs(now - tokenTime) > TOKEN_REUSE_MILLIS) {
      token = ServiceToken.sign(network.getNetworkId(), key, now).toHeader();
      tokenTime = now;
    }
    return token;
  }
}
