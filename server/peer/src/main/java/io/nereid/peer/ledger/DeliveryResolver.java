package io.nereid.peer.ledger;

import io.nereid.peer.api.Reply;
import io.nereid.peer.ledger.LedgerTopics.LinkTransfer;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerHead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Asks the ledger about the pending debits of a sealed zone, whose own chain records no delivery.
 * Owned by the event loop.
 */
public final class DeliveryResolver {
  private final LedgerClient ledger;

  public DeliveryResolver(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /**
   * Passes {@code page} to {@code reply}, with the status of each delivered debit. If the ledger
   * gives no answer, the reply is labelled {@link Reply.Label#FINALITY_UNKNOWN}.
   */
  public void resolvePage(StatePage page, Reply<StatePage> reply) {
    List<StateRecord> records = new ArrayList<>(page.states());
    List<Integer> indices =
        IntStream.range(0, records.size())
            .filter(index -> mayBeDelivered(records.get(index)))
            .boxed()
            .toList();
    if (indices.isEmpty()) {
      reply.succeed(page);
      return;
    }
    ledger.lookUpDeliveries(
        indices.stream().map(index -> toTransfer(records.get(index).state().debit())).toList(),
        delivered -> {
          if (delivered == null) {
            reply.addLabel(Reply.Label.FINALITY_UNKNOWN);
          }
          for (int i = 0; delivered != null && i < indices.size(); i++) {
            StateRecord record = records.get(indices.get(i));
            if (delivered.get(i)) {
              records.set(
                  indices.get(i),
                  new StateRecord(record.state(), StateRecord.Status.DELIVERED, null));
            }
          }
          reply.succeed(new StatePage(records, page.headSequence()));
        });
  }

  private boolean mayBeDelivered(StateRecord record) {
    LedgerHead head = ledger.getHead();
    return record.status() == StateRecord.Status.PENDING
        && head != null
        && head.isSealed(record.terms().sender().zone());
  }

  private static LinkTransfer toTransfer(DebitEvidence debit) {
    return new LinkTransfer(
        debit.transfer().id(),
        debit.terms().sender().zone(),
        debit.terms().recipient().zone(),
        debit.linkSequence());
  }
}
