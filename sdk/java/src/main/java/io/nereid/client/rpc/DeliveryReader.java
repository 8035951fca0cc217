package io.nereid.client.rpc;

import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads from the ledger the terms of the payments that it delivers after a seal. A zone credits
 * such a payment as a deposit with the transfer's id. Owned by the event loop.
 */
public final class DeliveryReader {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);

  private final NetworkClient network;
  private final ReadCredentials credentials;
  private final ChannelReader ledger;

  DeliveryReader(NetworkClient network, ReadCredentials credentials, ChannelReader ledger) {
    this.network = network;
    this.credentials = credentials;
    this.ledger = ledger;
  }

  /** Returns false if no zone was sealed up to {@code ledgerHeight}. It needs no ledger. */
  public CompletableFuture<Boolean> mayHaveDeliveries(long ledgerHeight) {
    return network
        .getVerifier()
        .findHead()
        .filter(head -> head.getHeight() >= ledgerHeight)
        .map(CompletableFuture::completedFuture)
        .orElseGet(this::fetchHead)
        .thenApply(head -> head.getHeight() < ledgerHeight || hasSeal(head, ledgerHeight))
        .exceptionally(unused -> true);
  }

  /**
   * Returns the transfer that {@code credit} delivers. Only a deposit that follows a seal needs the
   * ledger, and fails with {@code UNAVAILABLE} without it.
   */
  public CompletableFuture<Optional<IncomingTransfer>> findDelivery(
      CreditRecord credit, Duration timeout) {
    if (credit.source() != CreditRecord.Source.DEPOSIT) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CreditEvidence evidence = credit.credit();
    Hash id = evidence.state().sourceId();
    Map<String, String> query =
        credentials.delegation() == null
            ? Map.of("id", id.toString())
            : Map.of("id", id.toString(), "credit", formatSignature(evidence));
    return mayHaveDeliveries(evidence.inclusion().header().ledgerHeight())
        .thenCompose(
            isPossible ->
                isPossible
                    ? fetchTransfer(id, query, timeout)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Returns the transfer {@code id}, if the ledger holds it. It needs the owner's key. */
  public CompletableFuture<Optional<IncomingTransfer>> findTransfer(Hash id, Duration timeout) {
    return fetchTransfer(id, Map.of("id", id.toString()), timeout);
  }

  /**
   * Returns transfers with {@code reference} that the ledger may have delivered. Only a credit with
   * the same id proves one. It needs the owner's key, and the ledger once a zone is sealed.
   */
  public CompletableFuture<List<IncomingTransfer>> findCandidates(
      String reference, Duration timeout) {
    return fetchHead()
        .handle((head, failure) -> failure != null || hasSeal(head, Long.MAX_VALUE))
        .thenCompose(
            isPossible ->
                isPossible
                    ? fetchTransfers(Map.of("reference", reference), timeout)
                    : CompletableFuture.completedFuture(List.of()));
  }

  /**
   * Returns a page of the receipts that were filed while the channel's zone was silent or sealed,
   * in the order of their arrival. The caller verifies them. It needs the owner's key.
   */
  public CompletableFuture<List<Receipt>> listReceipts(long fromIndex, Duration timeout) {
    return fetchMatches(Map.of("receipts_from", Long.toString(fromIndex)), timeout)
        .thenApply(IncomingTransfer.Matches::receipts);
  }

  /**
   * Like {@link #listReceipts}, for the terms of the filed transfers. They are the ledger's
   * unsigned word.
   */
  public CompletableFuture<List<IncomingTransfer>> listTransfers(long fromIndex, Duration timeout) {
    return fetchTransfers(Map.of("transfers_from", Long.toString(fromIndex)), timeout);
  }

  /** The zone answers while the ledger is down, and the other nodes while the zone is. */
  private CompletableFuture<LedgerHead> fetchHead() {
    return network
        .fetchHeadFromZone(credentials.channel().zone(), HEAD_TIMEOUT)
        .exceptionallyCompose(
            failure ->
                network
                    .fetchZoneCount(HEAD_TIMEOUT)
                    .thenApply(unused -> network.getVerifier().findHead().orElseThrow()));
  }

  private CompletableFuture<Optional<IncomingTransfer>> fetchTransfer(
      Hash id, Map<String, String> query, Duration timeout) {
    return fetchTransfers(query, timeout)
        .thenApply(
            transfers -> {
              VerificationException.require(
                  transfers.stream().allMatch(transfer -> transfer.computeId().equals(id)),
                  "the ledger's terms are not those of transfer %s",
                  id);
              return transfers.stream().findFirst();
            });
  }

  private CompletableFuture<List<IncomingTransfer>> fetchTransfers(
      Map<String, String> query, Duration timeout) {
    return fetchMatches(query, timeout).thenApply(IncomingTransfer.Matches::transfers);
  }

  /** A ledger of an earlier release lacks the route, and holds no terms. */
  private CompletableFuture<IncomingTransfer.Matches> fetchMatches(
      Map<String, String> query, Duration timeout) {
    return Futures.emptyOn(ErrorCode.NOT_FOUND, ledger.getIncomingTransfers(query, timeout))
        .thenApply(found -> found.orElse(new IncomingTransfer.Matches(List.of(), List.of())));
  }

  private static String formatSignature(CreditEvidence credit) {
    Countersignature signature =
        new Countersignature(credit.state().computeHash(), credit.inclusion());
    return new Bytes(Codec.of(Countersignature.class).encode(signature)).toString();
  }

  private static boolean hasSeal(LedgerHead head, long ledgerHeight) {
    return IntStream.range(0, head.getZoneCount())
        .anyMatch(zone -> head.isSealed(zone) && head.getZone(zone).sealedAt() <= ledgerHeight);
  }
}
