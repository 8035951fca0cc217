package io.nereid.ledger.contract;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Replays the instructions that only version 1 of the rules had. They took effect when they were
 * logged, so nothing is checked again. No snapshot holds this state: a ledger activates version 2
 * before it produces a block.
 */
final class RulesV1 {
  private final List<ZoneRecord> zones;
  private final Pool pool;
  private final List<LedgerEvent> events;
  private final Map<Address, EvidenceV1> evidence = new LinkedHashMap<>();

  RulesV1(List<ZoneRecord> zones, Pool pool, List<LedgerEvent> events) {
    this.zones = zones;
    this.pool = pool;
    this.events = events;
  }

  void applyDispute(Instruction.DisputeV1 dispute, long height) {
    Address channel = dispute.channel();
    ZoneRecord zone = zones.get(channel.zone());
    EvidenceV1 merged = evidence.getOrDefault(channel, EvidenceV1.NONE);
    for (Instruction.ObservationV1 observation : dispute.observations()) {
      if (zone.authority.isUsable(observation.provenance())) {
        merged = merged.merge(observation.evidence());
      }
    }
    evidence.put(channel, merged);
    zone.exits.replayEvidence(
        channel.key(), merged.toObservation(channel.zone()), merged.unopened() != null, height);
    events.add(
        new LedgerEvent.ExitUpdated(
            channel,
            merged.debitTotal(),
            merged.creditTotal(),
            merged.openedSequence(),
            merged.getProvenSequence()));
  }

  void applyReclaim(Instruction.Debit debit) {
    ZoneRecord source = zones.get(debit.sender().zone());
    int destination = debit.recipient().zone();
    source.links.get(destination).recordReclaim(debit);
    pool.addDebt(destination, source.zone, Int128.of(debit.amount()));
    source.recordDebit(debit);
    source.recordDeposit(debit.sender().key(), debit.amount());
    LedgerEvent.LinkPosition position =
        new LedgerEvent.LinkPosition(destination, debit.linkSequence());
    events.add(new LedgerEvent.Credited(debit.sender(), debit.id(), debit.amount(), position));
  }

  /** Returns the debits that withhold payouts, which version 2 subtracts instead. */
  List<Instruction.Debit> listUnopenedDebits() {
    return evidence.values().stream()
        .map(EvidenceV1::unopened)
        .filter(Objects::nonNull)
        .map(Instruction.Debit::of)
        .toList();
  }
}
