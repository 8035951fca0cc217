package io.nereid.client.rpc;

import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.CreditFrames;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.json.JsonTranscoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of a channel's two hash chains, whose elements have type {@code R}. */
public abstract sealed class Chain<R> {
  /** The owner's transfers. */
  public static final Chain<StateRecord> STATES = new States();

  /** Incoming payments, deposits and reclaims. */
  public static final Chain<CreditRecord> CREDITS = new Credits();

  /**
   * Elements of a chain, whose head was {@code headSequence} at the read.
   *
   * @param isFinalityUnknown true if the server could not learn whether the pending debits are
   *     final. Otherwise they were not final when the request was sent
   */
  public record Page<R>(List<R> records, long headSequence, boolean isFinalityUnknown) {}

  /** An element's position in its chain. */
  public record Link(Address channel, long sequence, Hash priorHash, Hash hash) {
    /** Checks that this element has {@code expectedSequence} and follows {@code expectedPrior}. */
    public void requirePosition(long expectedSequence, @Nullable Hash expectedPrior) {
      if (sequence != expectedSequence) {
        throw new VerificationException(
            "the history of %s has sequence %d, expected %d"
                .formatted(channel, sequence, expectedSequence));
      }
      if (expectedPrior != null && !priorHash.equals(expectedPrior)) {
        throw new VerificationException(
            "element %d of %s has prior hash %s, expected %s"
                .formatted(sequence, channel, priorHash, expectedPrior));
      }
    }
  }

  private final String name;
  private final Class<R> recordType;

  private Chain(String name, Class<R> recordType) {
    this.name = name;
    this.recordType = recordType;
  }

  public abstract Link getLink(R record);

  /** Returns the time of the block in which the channel's zone signed {@code record}. */
  public abstract long getTime(R record);

  /** Returns the payment reference, which is empty for a deposit or a reclaim. */
  public abstract String getReference(R record);

  public abstract Hash computeInitialHash(Hash networkId, Address channel);

  /** Checks that {@code record} is signed and belongs to {@code channel}. */
  public final void verify(EvidenceVerifier verifier, Address channel, R record) {
    Address actual = getChannel(record);
    if (!actual.equals(channel)) {
      throw new VerificationException(
          "the record is of channel " + actual + ", expected " + channel);
    }
    verifySignatures(verifier, record);
  }

  abstract Address getChannel(R record);

  abstract void verifySignatures(EvidenceVerifier verifier, R record);

  abstract Page<R> decodePage(byte[] body, boolean isCompact, boolean isFinalityUnknown);

  /** Returns the media type in which to ask for a stream. A server may send lines anyway. */
  String getStreamType() {
    return "application/x-ndjson";
  }

  List<R> decodeFrame(StreamCall.Frame frame) {
    return List.of(JsonTranscoder.decode(frame.bytes().array(), recordType));
  }

  /** Returns the chain's segment in URLs. */
  @Override
  public final String toString() {
    return name;
  }

  private static final class States extends Chain<StateRecord> {
    States() {
      super("states", StateRecord.class);
    }

    @Override
    public Link getLink(StateRecord record) {
      Transfer terms = record.terms();
      return new Link(
          terms.sender(), terms.sequence(), terms.priorStateHash(), terms.nextStateHash());
    }

    @Override
    public long getTime(StateRecord record) {
      return record.state().debit().inclusion().header().time();
    }

    @Override
    public String getReference(StateRecord record) {
      return record.terms().reference();
    }

    @Override
    public Hash computeInitialHash(Hash networkId, Address channel) {
      return Transfer.computeInitialStateHash(networkId, channel);
    }

    @Override
    Address getChannel(StateRecord record) {
      return record.terms().sender();
    }

    @Override
    void verifySignatures(EvidenceVerifier verifier, StateRecord record) {
      verifier.verifyStateRecord(record);
    }

    @Override
    Page<StateRecord> decodePage(byte[] body, boolean isCompact, boolean isFinalityUnknown) {
      StatePage page =
          isCompact ? CompactPage.STATES.decode(body) : Json.decode(body, StatePage.class);
      return new Page<>(page.states(), page.headSequence(), isFinalityUnknown);
    }
  }

  private static final class Credits extends Chain<CreditRecord> {
    Credits() {
      super("credits", CreditRecord.class);
    }

    @Override
    String getStreamType() {
      return CreditFrames.CONTENT_TYPE;
    }

    @Override
    List<CreditRecord> decodeFrame(StreamCall.Frame frame) {
      return frame.isLine() ? super.decodeFrame(frame) : CreditFrames.decode(frame.bytes().array());
    }

    @Override
    public Link getLink(CreditRecord record) {
      CreditState state = record.credit().state();
      return new Link(
          state.channel(),
          record.getCreditSequence(),
          state.opening().priorCreditHash(),
          state.computeHash());
    }

    @Override
    public long getTime(CreditRecord record) {
      return record.credit().inclusion().header().time();
    }

    @Override
    public String getReference(CreditRecord record) {
      return record.debit() == null ? "" : record.debit().terms().reference();
    }

    @Override
    public Hash computeInitialHash(Hash networkId, Address channel) {
      return CreditState.computeInitialHash(networkId, channel);
    }

    @Override
    Address getChannel(CreditRecord record) {
      return record.credit().state().channel();
    }

    @Override
    void verifySignatures(EvidenceVerifier verifier, CreditRecord record) {
      verifier.verifyCreditRecord(record);
    }

    @Override
    Page<CreditRecord> decodePage(byte[] body, boolean isCompact, boolean isFinalityUnknown) {
      CreditPage page =
          isCompact ? CompactPage.CREDITS.decode(body) : Json.decode(body, CreditPage.class);
      return new Page<>(page.credits(), page.headSequence(), isFinalityUnknown);
    }
  }
}
