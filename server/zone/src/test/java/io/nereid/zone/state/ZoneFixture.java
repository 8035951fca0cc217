package io.nereid.zone.state;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Drives one zone's state machine with scripted batches. */
public final class ZoneFixture {
  static final long BOND = 5_000;
  private static final Random RANDOM = new Random(1);
  static final SigningKey ZONE_KEY = SigningKey.generate(RANDOM);
  public static final Genesis GENESIS =
      new Genesis(
          1,
          "test",
          new Genesis.Currency("EUR", 2),
          ZONE_KEY.getPublicKey(),
          ZONE_KEY.getPublicKey(),
          2_000,
          3_600,
          100,
          Collections.nCopies(2, new Genesis.Zone(ZONE_KEY.getPublicKey(), BOND)),
          List.of());
  static final Hash NETWORK_ID = GENESIS.computeNetworkId();

  /** The holder of a channel key. */
  final class Owner {
    final SigningKey key = SigningKey.generate(random);
    final Address address = new Address(zone, key.getPublicKey());

    Submission sign(Address recipient, long amount) {
      Channel channel = machine.getState().getChannel(address);
      return sign(
          recipient,
          amount,
          channel.sequence() + 1,
          channel.stateHash(),
          channel.totals().addDebit(amount));
    }

    Submission sign(Address recipient, long amount, long sequence, Hash prior, Totals totals) {
      StateOpening opening = new StateOpening(totals, Hash.generate(random));
      return new Submission(
          SignedTransfer.sign(
              Transfer.create(
                  NETWORK_ID,
                  address,
                  recipient,
                  amount,
                  sequence,
                  prior,
                  time + 10_000,
                  "",
                  opening),
              key),
          opening);
    }
  }

  final int zone;
  final Random random;
  final List<ProvenBlock> blocks = new ArrayList<>();
  ZoneStateMachine machine;
  int rulesVersion = ExecutionRules.LATEST.getVersion();
  long time = 1_000_000;
  List<Integer> downLinks = List.of();

  ZoneFixture(int zone) {
    this.zone = zone;
    random = new Random(100 + zone);
    machine = new ZoneStateMachine(GENESIS, zone, 0, StateSnapshot.createInitial(GENESIS, zone), 1);
  }

  Owner createOwner(long deposit) {
    Owner owner = new Owner();
    if (deposit > 0) {
      consumeLedgerBlock(
          new LedgerEvent.Credited(owner.address, Hash.generate(random), deposit, null));
    }
    return owner;
  }

  void consumeLedgerBlock(LedgerEvent... events) {
    ChainHead head = machine.getState().getHead();
    long height = head.epoch() + 1;
    LedgerHeader header =
        new LedgerHeader(NETWORK_ID, height, Hash.ZERO, time, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO);
    execute(
        new SignedLedgerHeader(header, ZONE_KEY.sign(Domain.LEDGER_HEADER, header)),
        new Batch.LedgerUpdate(head.ledgerHeight() + 1, height, List.of(events)),
        List.of(),
        List.of());
  }

  /** Returns {@code debited}, a refusal's reason, or why the submission was skipped. */
  Object submit(Submission submission) {
    return submitAll(List.of(submission)).getFirst();
  }

  List<Object> submitAll(List<Submission> submissions) {
    return execute(null, null, List.of(), submissions).decisions().stream()
        .map(this::describeDecision)
        .toList();
  }

  private Object describeDecision(Decision decision) {
    if (decision instanceof Decision.Recorded(int index)) {
      return blocks.getLast().getEntry(index) instanceof Entry.Refusal refusal
          ? refusal.reason()
          : "debited";
    }
    return decision;
  }

  OrderDecision submitOrder(GrantOrder order) {
    return execute(null, null, List.of(), List.of(), List.of(order))
        .orderResults()
        .getFirst()
        .decision();
  }

  void deliver(DebitSegment... segments) {
    execute(null, null, List.of(segments), List.of());
  }

  long getTitle(Owner owner) {
    return machine.getState().getChannel(owner.address).computeTitle().toLongExact();
  }

  private ZoneStateMachine.Result execute(
      SignedLedgerHeader header,
      Batch.LedgerUpdate update,
      List<DebitSegment> arrivals,
      List<Submission> submissions) {
    return execute(header, update, arrivals, submissions, List.of());
  }

  private ZoneStateMachine.Result execute(
      SignedLedgerHeader header,
      Batch.LedgerUpdate update,
      List<DebitSegment> arrivals,
      List<Submission> submissions,
      List<GrantOrder> orders) {
    ZoneStateMachine.Result result =
        machine.execute(
            new Batch(
                rulesVersion,
                time,
                Hash.generate(random),
                Math.max(0, blocks.size() - 2),
                Int128.of(BOND),
                header,
                update,
                downLinks,
                arrivals,
                List.of(),
                submissions,
                List.of(),
                List.of(),
                orders));
    result.blocks().forEach(block -> blocks.add(block.sign(ZONE_KEY)));
    return result;
  }
}
