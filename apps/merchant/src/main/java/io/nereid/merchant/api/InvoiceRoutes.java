package io.nereid.merchant.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.client.References;
import io.nereid.client.Signer;
import io.nereid.client.wallet.Payment;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates, reads and cancels invoices. An invoice's reference is its idempotency key. */
public final class InvoiceRoutes {
  private static final long DEFAULT_LIFETIME_SECONDS = 900;
  private static final long MAX_LIFETIME_SECONDS = Duration.ofDays(366).toSeconds();

  record NewInvoice(
      String reference,
      long amount,
      @Nullable String description,
      @Nullable Long expiresInSeconds,
      @Nullable List<Split.Part> shares) {}

  record Cancellation(String reference) {}

  record InvoiceBody(@JsonUnwrapped StoredInvoice invoice, String uri) {}

  private final Database database;
  private final Signer signer;
  private final ZoneMonitor zone;
  private final Batcher<Invoice.Terms, Map<String, StoredInvoice>> insertions;

  public InvoiceRoutes(Database database, Signer signer, ZoneMonitor zone) {
    this.zone = zone;
    this.database = database;
    this.signer = signer;
    this.insertions =
        new Batcher<>(
            batch -> {
              long zoneSequence = zone.getCreditSequence();
              long notBefore = zone.hasAnswered() ? 0 : zone.getNetworkTime().toEpochMilli();
              return database.callInTransaction(
                  sql -> {
                    Invoices invoices = new Invoices(sql);
                    // The zone may not have answered since this server's start.
                    invoices.insertInvoices(
                        batch,
                        Math.max(zoneSequence, new Events(sql).readLastKnownCredit()),
                        notBefore);
                    return invoices.findInvoices(
                        batch.stream().map(Invoice.Terms::reference).toList());
                  });
            });
  }

  public void addRoutes(ApiRouter router) {
    router.addRoute("POST", "/v1/invoices", ApiKey.Scope.INVOICE, this::createInvoice);
    router.addRoute("POST", "/v1/invoices/cancel", ApiKey.Scope.INVOICE, this::cancelInvoice);
    router.addRoute("GET", "/v1/invoices", ApiKey.Scope.READ, this::getInvoice, "reference");
  }

  private InvoiceBody createInvoice(ApiRequest request) {
    NewInvoice body = request.decodeBody(NewInvoice.class);
    long lifetime =
        Ranges.require(
            "expires_in_seconds",
            Objects.requireNonNullElse(body.expiresInSeconds, DEFAULT_LIFETIME_SECONDS),
            1,
            MAX_LIFETIME_SECONDS);
    Invoice.Terms terms =
        new Invoice.Terms(
            signer.networkId(),
            signer.address(),
            body.amount,
            ApiRequest.requirePrintable("reference", References.requireValid(body.reference)),
            zone.getNetworkTime().plusSeconds(lifetime).toEpochMilli(),
            ApiRequest.requirePrintable(
                "description", Objects.requireNonNullElse(body.description, "")),
            body.shares);
    if (body.shares != null) {
      body.shares.forEach(
          share -> Payment.requireValidRecipient(share.recipient(), signer.address()));
    }
    // The failure of one insertion would fail its whole batch.
    if (!database.canStore(terms.reference() + terms.description())) {
      throw new MalformedException(
          "reference is '%s' and description is '%s', expected only characters of the database's encoding"
              .formatted(terms.reference(), terms.description()));
    }
    StoredInvoice stored = Objects.requireNonNull(insertions.call(terms).get(terms.reference()));
    if (stored.amount() != terms.amount()
        || !stored.description().equals(terms.description())
        || !Objects.equals(stored.shares(), terms.shares())) {
      throw new RequestException(
          RequestException.Code.CONFLICT,
          "reference '%s' has an invoice with amount %d, description '%s' and shares %s"
              .formatted(
                  stored.reference(),
                  stored.amount(),
                  stored.description(),
                  Objects.requireNonNullElse(stored.shares(), List.of())));
    }
    return signInvoice(stored);
  }

  private InvoiceBody getInvoice(ApiRequest request) {
    return signInvoice(
        readInvoice(References.requireValid(request.http().query().getOrDefault("reference", ""))));
  }

  private InvoiceBody cancelInvoice(ApiRequest request) {
    String reference =
        readInvoice(References.requireValid(request.decodeBody(Cancellation.class).reference))
            .reference();
    Instant now = zone.getNetworkTime();
    StoredInvoice stored =
        database.callInTransaction(
            sql -> {
              Invoices invoices = new Invoices(sql);
              invoices.cancelInvoice(reference, now);
              return Objects.requireNonNull(
                  invoices.findInvoices(List.of(reference)).get(reference));
            });
    if (stored.status() == StoredInvoice.Status.PAID) {
      throw new RequestException(
          RequestException.Code.CONFLICT,
          "the invoice '%s' was paid with payment_sequence %d; refund that instead"
              .formatted(reference, stored.paymentSequence()));
    }
    return signInvoice(stored);
  }

  private StoredInvoice readInvoice(String reference) {
    StoredInvoice stored =
        database.canStore(reference)
            ? database
                .call(sql -> new Invoices(sql).findInvoices(List.of(reference)))
                .get(reference)
            : null;
    if (stored == null) {
      throw RequestException.ofMissing("invoice", reference);
    }
    return stored;
  }

  /** Ed25519 is deterministic, so the URI need not be stored. */
  private InvoiceBody signInvoice(StoredInvoice stored) {
    return new InvoiceBody(
        stored,
        signer
            .signInvoice(
                stored.amount(),
                stored.reference(),
                stored.description(),
                stored.parseExpiry(),
                stored.shares())
            .toUri());
  }
}
