package io.nereid.client.rpc;

import io.nereid.client.References;
import io.nereid.client.rpc.Chain.Page;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one channel from its zone or from its watchtowers, and verifies every signed answer.
 * Watchtowers serve only evidence and pages. Owned by the event loop.
 */
public final class ChannelReader {
  public static final int MAX_PAGE_SIZE = 1_000;

  private static final long TOKEN_LIFETIME_MILLIS = ReadAuthorization.MAX_LIFETIME_MILLIS / 2;
  private static final int MAX_CLOCK_CORRECTIONS = 3;

  private final ServerGroup servers;
  private final RefreshingVerifier verifier;
  private final ReadCredentials credentials;
  private final @Nullable SealMonitor seals;
  private final Map<String, String> commonQuery;
  private final Address channel;
  private final Hash networkId;
  private long clockOffsetMillis;
  private long tokenExpiry;
  private String token = "";

  /**
   * With {@code seals}, a read fails with ZoneSealedException once the channel's zone is sealed.
   */
  ChannelReader(
      ServerGroup servers,
      RefreshingVerifier verifier,
      ReadCredentials credentials,
      @Nullable SealMonitor seals,
      Map<String, String> commonQuery) {
    this.commonQuery = commonQuery;
    this.seals = seals;
    this.servers = servers;
    this.verifier = verifier;
    this.credentials = credentials;
    this.channel = credentials.channel();
    this.networkId = verifier.getCurrent().getRegistry().networkId();
  }

  public Address getChannel() {
    return channel;
  }

  /** Returns the zone's unsigned summary of the channel. {@link #getEvidence} proves the totals. */
  public CompletableFuture<ChannelView> getView(Duration timeout) {
    return getJson("", Map.of(), ChannelView.class, createDeadline(timeout));
  }

  /** Returns the zone's unsigned list of the channel's grants, with its policy. */
  public CompletableFuture<GrantList> listGrants(Duration timeout) {
    return getJson("/grants", Map.of(), GrantList.class, createDeadline(timeout));
  }

  /** Returns what holds reserve, by the zone's unsigned list. An earlier release has no holds. */
  public CompletableFuture<Long> getHeldAmount(Duration timeout) {
    return Futures.emptyOn(ErrorCode.NOT_FOUND, listGrants(timeout))
        .thenApply(list -> list.map(GrantList::sumHolds).orElse(0L));
  }

  public CompletableFuture<ChannelEvidence> getEvidence(Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return getJson("/evidence", Map.of(), ChannelEvidence.class, deadline)
        .thenCompose(evidence -> verifyEvidence(evidence, deadline.getRemaining()));
  }

  /** Returns {@code evidence}, from any source, if it is signed and belongs to this channel. */
  public CompletableFuture<ChannelEvidence> verifyEvidence(
      ChannelEvidence evidence, Duration timeout) {
    return verifier
        .verifyWhenConfirmed(
            channel.zone(),
            List.of(evidence),
            (keys, item) -> {
              if (item.state() != null) {
                Chain.STATES.verify(keys, channel, item.state());
              }
              if (item.credit() != null) {
                Chain.CREDITS.verify(keys, channel, item.credit());
              }
            },
            createDeadline(timeout))
        .thenApply(unused -> evidence);
  }

  public CompletableFuture<TitleProof> getTitleProof(Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return getJson("/title-proof", Map.of(), TitleProof.class, deadline)
        .thenCompose(proof -> verifier.verify(channel.zone(), proof, this::verifyTitle, deadline));
  }

  /** Returns the outcome of {@code transfer} without submitting it; NOT_FOUND if it is unknown. */
  public CompletableFuture<Outcome> getOutcome(SignedTransfer transfer, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    Map<String, String> query = Map.of("sequence", Long.toString(transfer.terms().sequence()));
    return getJson("/transfers/" + transfer.id(), query, Outcome.class, deadline)
        .thenCompose(
            outcome ->
                verifier.verify(
                    channel.zone(),
                    outcome,
                    (keys, item) -> item.verify(transfer, keys),
                    deadline));
  }

  /** Returns at most {@code limit} consecutive, hash-linked elements from {@code fromSequence}. */
  public <R> CompletableFuture<Page<R>> readPage(
      Chain<R> chain, long fromSequence, int limit, Duration timeout) {
    return fetchPage(chain, fromSequence, limit, Map.of(), createDeadline(timeout))
        .thenApply(
            page -> {
              requireConsecutive(chain, page.records(), fromSequence, null);
              return page;
            });
  }

  /**
   * Returns at most {@code limit} elements with {@code reference}, from {@code fromSequence}. Each
   * is verified, but the server does not prove that it omitted none.
   */
  public <R> CompletableFuture<Page<R>> findByReference(
      Chain<R> chain, String reference, long fromSequence, int limit, Duration timeout) {
    return findMatches(
        chain,
        Map.of("reference", reference),
        record -> chain.getReference(record).equals(reference),
        fromSequence,
        limit,
        timeout);
  }

  /**
   * Returns the first payment from {@code fromSequence} whose reference, as signed or in its
   * canonical form, is {@code reference}. A zone signs that it has none, and a watchtower does not.
   */
  public CompletableFuture<Page<StateRecord>> findPayment(
      Address recipient, String reference, long fromSequence, Duration timeout) {
    return searchStates(
        new SignedSearch.Query(channel, fromSequence, 1, reference, recipient, null, createNonce()),
        Map.of("recipient", recipient.toString(), "reference", reference, "match", "canonical"),
        record ->
            record.terms().recipient().equals(recipient)
                && References.canonicalize(record.terms().reference())
                    .equals(References.canonicalize(reference)),
        timeout);
  }

  /** Returns the first refunds of {@code paymentId} from {@code fromSequence}. */
  public CompletableFuture<Page<StateRecord>> findRefunds(
      Hash paymentId, long fromSequence, Duration timeout) {
    return searchStates(
        new SignedSearch.Query(
            channel, fromSequence, MAX_PAGE_SIZE, null, null, paymentId, createNonce()),
        Map.of("refunds_of", paymentId.toString()),
        record -> record.terms().reference().startsWith(RefundReference.PREFIX + paymentId),
        timeout);
  }

  /** Returns the credit of the deposit {@code depositId}, if the zone has signed it. */
  public CompletableFuture<Optional<CreditRecord>> findDeposit(Hash depositId, Duration timeout) {
    return findMatches(
            Chain.CREDITS,
            Map.of("deposit", depositId.toString()),
            record -> record.credit().state().sourceId().equals(depositId),
            1,
            1,
            timeout)
        .thenApply(page -> page.records().stream().findFirst());
  }

  /**
   * Returns those of the transfers {@code ids} that {@code senderZone} has signed for this channel.
   * It needs the owner's key, and a reader on that zone's watchtowers.
   */
  public CompletableFuture<List<DebitEvidence>> findIncomingDebits(
      int senderZone, List<Hash> ids, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    Map<String, String> query =
        Map.of(
            "zone", Integer.toString(senderZone),
            "ids", ids.stream().map(Hash::toString).collect(Collectors.joining(",")));
    return getJson("/incoming-debits", query, IncomingDebits.class, deadline)
        .thenCompose(
            answer ->
                verifier
                    .verifyAll(
                        senderZone,
                        answer.debits(),
                        (keys, debit) -> {
                          VerificationException.require(
                              ids.contains(debit.transfer().id())
                                  && debit.terms().recipient().equals(channel),
                              "transfer %s is not a requested payment to %s",
                              debit.transfer().id(),
                              channel);
                          keys.verifyDebit(debit);
                        },
                        deadline)
                    .thenApply(unused -> answer.debits()));
  }

  /** Returns the unverified answer of the ledger, on which this reader must be. */
  CompletableFuture<IncomingTransfer.Matches> getIncomingTransfers(
      Map<String, String> query, Duration timeout) {
    return fetchJson(
        "/v1/incoming-transfers/" + channel,
        query,
        IncomingTransfer.Matches.class,
        createDeadline(timeout));
  }

  /** Returns a feed of {@code chain} that starts at {@code fromSequence}. */
  public <R> ChainFeed<R> openFeed(Chain<R> chain, long fromSequence) {
    Ranges.requirePositive("from", fromSequence);
    return new ChainFeed<>(servers.loop(), this, chain, fromSequence);
  }

  /** Checks for gaps and hash links; returns the last element's hash, or {@code priorHash}. */
  public <R> @Nullable Hash requireConsecutive(
      Chain<R> chain, List<R> records, long fromSequence, @Nullable Hash priorHash) {
    Hash expectedPrior =
        fromSequence == 1 ? chain.computeInitialHash(networkId, channel) : priorHash;
    long sequence = fromSequence;
    for (R record : records) {
      Chain.Link link = chain.getLink(record);
      link.requirePosition(sequence++, expectedPrior);
      expectedPrior = link.hash();
    }
    return expectedPrior;
  }

  /** Completes if {@code records}, from any source, are signed and belong to this channel. */
  public <R> CompletableFuture<Void> verifyRecords(
      Chain<R> chain, List<R> records, Deadline deadline) {
    return verifier.verifyWhenConfirmed(
        channel.zone(), records, (keys, record) -> chain.verify(keys, channel, record), deadline);
  }

  boolean usesGateways() {
    return servers.selector() instanceof GatewaySelector;
  }

  /** Streams encoded elements to {@code consumer}, and runs {@code onClose} when that ends. */
  Cancellable openStream(
      Chain<?> chain,
      long fromSequence,
      Consumer<List<StreamCall.Frame>> consumer,
      Runnable onClose) {
    return new StreamCall(
        servers,
        createRequest(
            getPath("/" + chain + "/stream"),
            Map.of("from", Long.toString(fromSequence)),
            chain.getStreamType()),
        consumer,
        onClose);
  }

  private Hash createNonce() {
    return Hash.generate(servers.loop().getRandom());
  }

  /** Only a reader on the channel's zone has {@link #seals}, and only a zone signs a search. */
  private CompletableFuture<Page<StateRecord>> searchStates(
      SignedSearch.Query query,
      Map<String, String> filter,
      Predicate<StateRecord> isMatch,
      Duration timeout) {
    if (seals == null) {
      return findMatches(Chain.STATES, filter, isMatch, query.from(), query.limit(), timeout);
    }
    Deadline deadline = createDeadline(timeout);
    Map<String, String> parameters = new TreeMap<>(filter);
    parameters.remove("match");
    parameters.put("from", Long.toString(query.from()));
    parameters.put("limit", Integer.toString(query.limit()));
    parameters.put("nonce", query.nonce().toString());
    return sendAuthorized(
            () ->
                new RetryingCall<>(
                        servers,
                        createRequest(getPath("/search"), parameters, BatchFormat.CONTENT_TYPE),
                        headers -> BodyReader.buffer(body -> SearchAnswer.decode(headers, body)))
                    .start(deadline.getRemaining()),
            deadline,
            MAX_CLOCK_CORRECTIONS)
        .thenCompose(answer -> answer.verify(query, verifier, deadline))
        .thenCompose(
            page ->
                verifyRecords(Chain.STATES, page.records(), deadline)
                    .thenApply(
                        unused ->
                            requireMatches(Chain.STATES, page, filter, isMatch, query.from())));
  }

  private <R> CompletableFuture<Page<R>> findMatches(
      Chain<R> chain,
      Map<String, String> filter,
      Predicate<R> isMatch,
      long fromSequence,
      int limit,
      Duration timeout) {
    return fetchPage(chain, fromSequence, limit, filter, createDeadline(timeout))
        .thenApply(page -> requireMatches(chain, page, filter, isMatch, fromSequence));
  }

  private static <R> Page<R> requireMatches(
      Chain<R> chain,
      Page<R> page,
      Map<String, String> filter,
      Predicate<R> isMatch,
      long fromSequence) {
    long minimum = fromSequence;
    for (R record : page.records()) {
      long sequence = chain.getLink(record).sequence();
      if (sequence < minimum || !isMatch.test(record)) {
        throw new VerificationException(
            "element %d is not a match for %s from sequence %d"
                .formatted(sequence, new TreeMap<>(filter), minimum));
      }
      minimum = sequence + 1;
    }
    return page;
  }

  private <R> CompletableFuture<Page<R>> fetchPage(
      Chain<R> chain, long fromSequence, int limit, Map<String, String> filter, Deadline deadline) {
    Ranges.requirePositive("from", fromSequence);
    Ranges.require("limit", limit, 1, MAX_PAGE_SIZE);
    Map<String, String> query = new TreeMap<>(filter);
    query.put("from", Long.toString(fromSequence));
    query.put("limit", Integer.toString(limit));
    Function<Map<String, String>, BodyReader<Page<R>>> readerFactory =
        headers ->
            BodyReader.buffer(
                body ->
                    chain.decodePage(
                        body,
                        CompactPage.CONTENT_TYPE.equals(headers.get("content-type")),
                        "unknown".equals(headers.get("nereid-finality"))));
    return sendAuthorized(
            () -> {
              HttpRequest request =
                  createRequest(getPath("/" + chain), query, CompactPage.CONTENT_TYPE);
              return new RetryingCall<>(servers, request, readerFactory)
                  .start(deadline.getRemaining());
            },
            deadline,
            MAX_CLOCK_CORRECTIONS)
        .thenCompose(
            page -> verifyRecords(chain, page.records(), deadline).thenApply(unused -> page));
  }

  private <T> CompletableFuture<T> getJson(
      String suffix, Map<String, String> query, Class<T> type, Deadline deadline) {
    return fetchJson(getPath(suffix), query, type, deadline);
  }

  private <T> CompletableFuture<T> fetchJson(
      String path, Map<String, String> query, Class<T> type, Deadline deadline) {
    return sendAuthorized(
        () ->
            servers.fetch(
                createRequest(path, query, "application/json"),
                body -> JsonTranscoder.decode(body, type),
                deadline.getRemaining()),
        deadline,
        MAX_CLOCK_CORRECTIONS);
  }

  /** Repeats {@code call} with a new token if the server's clock rejects the token's expiry. */
  private <T> CompletableFuture<T> sendAuthorized(
      Supplier<CompletableFuture<T>> call, Deadline deadline, int correctionsLeft) {
    return (seals == null
            ? call.get()
            : seals.guardCall(channel.zone(), servers.selector(), deadline.getRemaining(), call))
        .exceptionallyCompose(
            failure -> {
              if (correctionsLeft > 0
                  && Futures.unwrap(failure) instanceof ApiException api
                  && api.getError().zoneTime() != null) {
                clockOffsetMillis = api.getError().zoneTime() - servers.loop().currentTimeMillis();
                tokenExpiry = 0;
                return sendAuthorized(call, deadline, correctionsLeft - 1);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private String getPath(String suffix) {
    return "/v1/channels/" + channel + suffix;
  }

  private HttpRequest createRequest(String path, Map<String, String> query, String accept) {
    long now = servers.loop().currentTimeMillis() + clockOffsetMillis;
    if (tokenExpiry - now < TOKEN_LIFETIME_MILLIS / 2) {
      tokenExpiry = now + TOKEN_LIFETIME_MILLIS;
      ReadAuthorization.Request scope =
          new ReadAuthorization.Request(networkId, channel, tokenExpiry);
      token = ReadAuthorization.sign(scope, credentials.key(), credentials.delegation()).toHeader();
    }
    Map<String, String> headers = new TreeMap<>(Map.of("authorization", token, "accept", accept));
    Map<String, String> parameters = new TreeMap<>(query);
    parameters.putAll(commonQuery);
    return new HttpRequest("GET", path, parameters, headers, Bytes.EMPTY);
  }

  private void verifyTitle(EvidenceVerifier keys, TitleProof proof) {
    if (!proof.channel().equals(channel)) {
      throw new VerificationException(
          "the proof is for " + proof.channel() + ", expected " + channel);
    }
    keys.verifyTitle(proof);
  }

  private Deadline createDeadline(Duration timeout) {
    return Deadline.after(servers.loop(), timeout);
  }
}
