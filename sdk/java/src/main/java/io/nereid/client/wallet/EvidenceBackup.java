package io.nereid.client.wallet;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of a channel. With the key, it allows an exit when every server is lost.
 *
 * @param credits earlier credits than the one in {@code evidence}, which the zone's books may lack
 * @param debits the pending payments and unpaid withdrawals, which an exit subtracts and must file
 */
public record EvidenceBackup(
    int version,
    Hash networkId,
    Address address,
    ChannelEvidence evidence,
    @Nullable List<CreditRecord> credits,
    @Nullable List<StateRecord> debits) {
  /** Version 1 has no {@code debits}. */
  public static final int VERSION = 2;

  public EvidenceBackup {
    Ranges.require("version", version, 1, VERSION);
  }

  /** Returns the backup of {@code state} and of {@code credits}, which are in sequence order. */
  public static EvidenceBackup create(
      Hash networkId, Address address, @Nullable StateRecord state, List<CreditRecord> credits) {
    return new EvidenceBackup(
        1,
        networkId,
        address,
        new ChannelEvidence(state, credits.isEmpty() ? null : Backports.getLast(credits)),
        credits.size() < 2 ? null : List.copyOf(credits.subList(0, credits.size() - 1)),
        null);
  }

  /** Only a backup with debits has version 2, so that no earlier release can ignore them. */
  EvidenceBackup withDebits(List<StateRecord> unsettled) {
    return unsettled.isEmpty()
        ? this
        : new EvidenceBackup(VERSION, networkId, address, evidence, credits, unsettled);
  }

  /** Returns the unsettled debits and the latest state. */
  public List<StateRecord> listAllStates() {
    return Stream.concat(
            Stream.ofNullable(debits).flatMap(List::stream), Stream.ofNullable(evidence.state()))
        .toList();
  }

  /** Returns the earlier credits and the latest. */
  public List<CreditRecord> listAllCredits() {
    return Stream.concat(
            Stream.ofNullable(credits).flatMap(List::stream), Stream.ofNullable(evidence.credit()))
        .toList();
  }
}
