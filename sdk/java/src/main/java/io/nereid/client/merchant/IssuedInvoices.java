package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A merchant's latest invoice for each reference, one file each. Calls block and are thread-safe.
 */
public record IssuedInvoices(Path directory) {
  /**
   * Returns whether {@code credit} has the reference of {@code invoice}, and arrived after its
   * expiry.
   */
  public static boolean isLate(Invoice invoice, CreditRecord credit) {
    return isLate(invoice, credit, Chain.CREDITS.getReference(credit));
  }

  private static boolean isLate(Invoice invoice, CreditRecord credit, String reference) {
    Invoice.Terms terms = invoice.terms();
    return new Payment.Key(credit.credit().state().channel(), reference)
            .equals(new Payment.Key(terms.merchant(), terms.reference()))
        && Chain.CREDITS.getTime(credit) > terms.expiresAt();
  }

  /** Returns whether {@code credit} is late for a saved invoice. */
  public boolean isLate(CreditRecord credit) {
    return isLateWithReference(credit, Chain.CREDITS.getReference(credit));
  }

  /**
   * Like {@link #isLate(CreditRecord)}, for the deposit that delivers a payment with {@code terms}.
   */
  public boolean isDeliveryLate(CreditRecord credit, Transfer terms) {
    return isLateWithReference(credit, terms.reference());
  }

  /** Like {@link ChannelViewer#describeCredit}, and marks a late credit. */
  public HistoryEntry describeCredit(ChannelViewer viewer, CreditRecord credit) {
    Amounts amounts = viewer.getAmounts();
    return viewer
        .findDelivery(credit)
        .map(
            terms ->
                HistoryEntry.fromCredit(credit, amounts, isDeliveryLate(credit, terms))
                    .withTerms(terms))
        .orElseGet(() -> HistoryEntry.fromCredit(credit, amounts, isLate(credit)));
  }

  private boolean isLateWithReference(CreditRecord credit, String reference) {
    Path file = getFile(reference);
    return Files.exists(file) && isLate(JsonFiles.read(file, Invoice.class), credit, reference);
  }

  public void saveInvoice(Invoice invoice) {
    SecretFiles.createDirectories(directory);
    JsonFiles.writeSecret(getFile(invoice.terms().reference()), invoice);
  }

  private Path getFile(String reference) {
    return directory.resolve(
        Domain.hashEncoded(References.canonicalize(reference).getBytes(StandardCharsets.UTF_8))
            + ".json");
  }
}
