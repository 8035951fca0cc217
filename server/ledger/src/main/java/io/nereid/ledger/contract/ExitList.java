package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Exits.Exit;
import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.List;

/** Packs one zone's exits. None is ever removed, since later evidence can raise a paid one. */
final class ExitList {
  private static final int HAS_APPROVAL = 1;
  private static final int HAS_HOLD = 2;

  private final Accounts accounts;
  private final BlobList blobs;

  ExitList(Accounts accounts, TableSet tables) {
    this.accounts = accounts;
    this.blobs = tables.openBlobList();
  }

  int size() {
    return blobs.size();
  }

  Exit get(int index) {
    VarintReader in = blobs.readBlob(index);
    PublicKey owner = accounts.getKey(in.readInt());
    long includedAt = in.readLong();
    long dueAt = in.readDelta(includedAt);
    Int128 paidTotal = in.readInt128();
    int flags = in.readInt();
    long heldUntil = (flags & HAS_HOLD) == 0 ? 0 : in.readLong();
    List<Observation> observations = new ArrayList<>();
    Observation prior = Observation.INITIAL;
    while (in.hasRemaining()) {
      prior = readObservation(in, prior);
      observations.add(prior);
    }
    Observation approval = (flags & HAS_APPROVAL) == 0 ? null : observations.removeLast();
    return new Exit(owner, observations, approval, includedAt, dueAt, heldUntil, paidTotal);
  }

  /** Replaces the exit {@code index}, or appends one if {@code index} equals the size. */
  void set(int index, Exit exit) {
    Observation approval = exit.approval();
    VarintWriter out =
        new VarintWriter()
            .writeLong(accounts.assignNumber(exit.owner()))
            .writeLong(exit.includedAt())
            .writeDelta(exit.dueAt(), exit.includedAt())
            .writeInt128(exit.paidTotal())
            .writeLong(
                (approval == null ? 0 : HAS_APPROVAL) | (exit.heldUntil() == 0 ? 0 : HAS_HOLD));
    if (exit.heldUntil() != 0) {
      out.writeLong(exit.heldUntil());
    }
    Observation prior = Observation.INITIAL;
    for (Observation observation : exit.observations()) {
      writeObservation(out, observation, prior);
      prior = observation;
    }
    if (approval != null) {
      writeObservation(out, approval, prior);
    }
    blobs.putBlob(index, out);
  }

  private static void writeObservation(VarintWriter out, Observation item, Observation prior) {
    Provenance block = item.provenance();
    out.writeLong(2L * block.generation() + (item.fixesDebits() ? 1 : 0))
        .writeLong(block.zone())
        .writeDelta(block.height(), prior.provenance().height())
        // An approval's entry index, Integer.MAX_VALUE, wraps to 0.
        .writeLong((item.entryIndex() + 1) & Integer.MAX_VALUE)
        .writeDelta(item.sequence(), prior.sequence())
        .writeXor(item.debitTotal(), prior.debitTotal())
        .writeXor(item.creditTotal(), prior.creditTotal());
  }

  private static Observation readObservation(VarintReader in, Observation prior) {
    long generationAndFlag = in.readLong();
    return new Observation(
        new Provenance(
            in.readInt(),
            (int) (generationAndFlag >> 1),
            in.readDelta(prior.provenance().height())),
        (in.readInt() - 1) & Integer.MAX_VALUE,
        (generationAndFlag & 1) == 1,
        in.readDelta(prior.sequence()),
        in.readXor(prior.debitTotal()),
        in.readXor(prior.creditTotal()));
  }
}
