package io.nereid.ledger;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code GET /v1/incoming-transfers/{address}}, with which a payee learns the payer and the
 * reference of a delivery, and the receipts that others have filed for it. The ledger knows no
 * revocations, so a delegate must also show the zone's signature of the credit, which no zone gives
 * to a revoked one. Owned by the event loop.
 */
final class IncomingTransfersRoute
    implements Service.Handler<LedgerOperations.TransfersRead, IncomingTransfer.Matches> {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingTransfersRoute.class);

  /** The zone's signature of the credit of the transfer {@code id}. */
  private record CreditProof(Hash id, Countersignature signature) {}

  private final EventLoop loop;
  private final TransferStore store;
  private final Supplier<LedgerHead> headSource;
  private int openReadCount;

  IncomingTransfersRoute(EventLoop loop, TransferStore store, Supplier<LedgerHead> headSource) {
    this.loop = loop;
    this.store = store;
    this.headSource = headSource;
  }

  @Override
  public void handle(LedgerOperations.TransfersRead query, Reply<IncomingTransfer.Matches> reply) {
    if (openReadCount >= LedgerLimits.MAX_OPEN_TRANSFER_READS) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "too many reads are in progress",
              LedgerLimits.OVERLOAD_RETRY_MILLIS));
    }
    Address payee = query.read().channel();
    LedgerHead head = headSource.get();
    ReadAuthorization token = query.read().token();
    token.requireScope(head.signedHeader().header().networkId(), payee, loop.currentTimeMillis());

    List<Long> positions = findPositions(payee, query);
    CreditProof proof = token.delegation() == null ? null : requireProof(query);

    openReadCount++;
    CompletableFuture<Runnable> response = new CompletableFuture<>();
    loop.runBlocking(
        () -> response.complete(prepareResponse(reply, head, token, proof, positions)),
        () -> {
          openReadCount--;
          response.join().run();
        });
  }

  private List<Long> findPositions(Address payee, LedgerOperations.TransfersRead query) {
    if (query.id() != null) {
      return store.findById(query.id());
    } else if (query.reference() != null) {
      return store.findByReference(payee, query.reference());
    } else if (query.transfersFrom() != null) {
      return store.findTransfers(payee, query.transfersFrom());
    }
    return store.findReceipts(payee, Objects.requireNonNull(query.receiptsFrom()));
  }

  private static CreditProof requireProof(LedgerOperations.TransfersRead query) {
    if (query.id() == null || query.credit() == null) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED, "the token has a delegation, so the query needs id and credit");
    }
    return new CreditProof(query.id(), query.credit());
  }

  /** Blocks, and returns the step that remains for the event loop. */
  private Runnable prepareResponse(
      Reply<IncomingTransfer.Matches> reply,
      LedgerHead head,
      ReadAuthorization token,
      @Nullable CreditProof proof,
      List<Long> positions) {
    Address payee = token.request().channel();
    try {
      require(
          SignatureBatch.verifyGroups(List.of(token), ReadAuthorization::addTo)[0],
          "the token is not signed by the channel's owner or delegate");
      if (proof != null && !positions.isEmpty()) {
        new EvidenceVerifier(head.toRegistry().acceptRetiredKeys())
            .verifyCountersignature(proof.id, payee, proof.signature);
      }
      List<TransferStore.Entry> entries = positions.stream().map(store::readEntry).toList();
      List<Receipt> receipts =
          entries.stream()
              .flatMap(entry -> Stream.ofNullable(entry.receipt()))
              .filter(receipt -> receipt.terms().recipient().equals(payee))
              .toList();
      List<IncomingTransfer> transfers =
          entries.stream()
              .flatMap(entry -> Stream.ofNullable(entry.transfer()))
              .filter(transfer -> transfer.terms().recipient().equals(payee))
              .toList();
      return () -> reply.succeed(new IncomingTransfer.Matches(transfers, receipts));
    } catch (VerificationException e) {
      return () -> reply.fail(ApiError.of(ErrorCode.UNAUTHORIZED, "" + e.getMessage()));
    } catch (UncheckedIOException | MalformedException e) {
      LOG.error("A transfer at one of {} is unreadable: {}", positions, e.getMessage());
      return () ->
          reply.fail(
              ApiError.ofRetryable(
                  ErrorCode.UNAVAILABLE,
                  "the transfer is unreadable on the ledger's disk",
                  LedgerLimits.OVERLOAD_RETRY_MILLIS));
    }
  }
}
