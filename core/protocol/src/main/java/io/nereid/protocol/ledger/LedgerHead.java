package io.nereid.protocol.ledger;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * A signed ledger header with the summary that it commits to.
 *
 * @param disputes absent in a block of version 1 of the ledger's rules
 */
public record LedgerHead(
    SignedLedgerHeader signedHeader,
    LedgerSummary summary,
    DisputeSummary.@Nullable Signed disputes) {
  /**
   * Precedes {@code disputes}. A summary starts with its pool, whose first byte is 0x00 or 0xff.
   */
  private static final int DISPUTES_MARKER = 0x01;

  /** Encodes a head without {@code disputes} as version 1 of the rules stored it. */
  public static final Codec<LedgerHead> CUSTOM_CODEC =
      Codec.from(LedgerHead::write, LedgerHead::read);

  public LedgerHead(SignedLedgerHeader signedHeader, LedgerSummary summary) {
    this(signedHeader, summary, null);
  }

  /** Returns the dispute state of {@code zone}, which is the initial one before version 2. */
  public ZoneDisputes getDisputes(int zone) {
    return disputes == null ? ZoneDisputes.INITIAL : disputes.summary().zones().get(zone);
  }

  public long getHeight() {
    return signedHeader.header().height();
  }

  /** Returns the number of registered zones: those of the genesis, and those added since. */
  public int getZoneCount() {
    return summary.zones().size();
  }

  public boolean hasZone(int zone) {
    return zone < getZoneCount();
  }

  public boolean isSealed(int zone) {
    return hasZone(zone) && getZone(zone).isSealed();
  }

  public ZoneAccount getZone(int zone) {
    return summary.zones().get(zone);
  }

  public KeyRegistry toRegistry() {
    return new KeyRegistry(
        signedHeader.header().networkId(),
        summary.zones().stream().map(ZoneAccount::keys).toList(),
        summary.zones().stream().map(KeyRegistry.ZoneStatus::of).toList());
  }

  public void verify(Genesis genesis) {
    signedHeader.verify(genesis);
    if (!summary.computeHash().equals(signedHeader.header().summaryHash())) {
      throw new VerificationException("the summary does not match ledger block " + getHeight());
    }
    if (disputes != null) {
      VerificationException.require(
          disputes.summary().headerHash().equals(signedHeader.header().computeHash())
              && genesis
                  .ledgerKey()
                  .verify(Domain.DISPUTE_SUMMARY, disputes.summary(), disputes.signature()),
          "disputes is not signed for ledger block %d",
          getHeight());
    }
  }

  private static void write(Encoder out, LedgerHead head) {
    Codec.of(SignedLedgerHeader.class).write(out, head.signedHeader);
    if (head.disputes != null) {
      Codec.of(DisputeSummary.Signed.class).write(out.writeByte(DISPUTES_MARKER), head.disputes);
    }
    Codec.of(LedgerSummary.class).write(out, head.summary);
  }

  private static LedgerHead read(Decoder in) {
    SignedLedgerHeader header = Codec.of(SignedLedgerHeader.class).read(in);
    DisputeSummary.Signed disputes = null;
    if (in.peekByte() == DISPUTES_MARKER) {
      in.skip(1);
      disputes = Codec.of(DisputeSummary.Signed.class).read(in);
    }
    return new LedgerHead(header, Codec.of(LedgerSummary.class).read(in), disputes);
  }
}
