package io.nereid.peer.watchtower;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Asks the recipients' zones about pending debits. A transfer is final once its recipient's zone
 * has released it, which is before its sender's zone knows. Owned by the event loop.
 */
public final class FinalityResolver {
  private final WatchtowerClient watchtowers;
  private final BiConsumer<StatePage, Reply<StatePage>> nextResolver;

  public FinalityResolver(WatchtowerClient watchtowers) {
    this(watchtowers, (page, reply) -> reply.succeed(page));
  }

  /** {@code nextResolver} gets each page afterwards, and answers it. */
  public FinalityResolver(
      WatchtowerClient watchtowers, BiConsumer<StatePage, Reply<StatePage>> nextResolver) {
    this.watchtowers = watchtowers;
    this.nextResolver = nextResolver;
  }

  /**
   * Passes {@code page} to {@code reply}, with a receipt for each debit that is final. If a
   * recipient's zone gives no answer, the reply is labelled {@link Reply.Label#FINALITY_UNKNOWN}.
   */
  public void resolvePage(StatePage page, ReadPriority priority, Reply<StatePage> reply) {
    List<StateRecord> records = new ArrayList<>(page.states());
    Map<Integer, List<Integer>> indicesByZone = new TreeMap<>();
    for (int index = 0; index < records.size(); index++) {
      if (records.get(index).status() == StateRecord.Status.PENDING) {
        indicesByZone
            .computeIfAbsent(records.get(index).terms().recipient().zone(), _ -> new ArrayList<>())
            .add(index);
      }
    }
    if (indicesByZone.isEmpty()) {
      reply.succeed(page);
      return;
    }
    Set<Integer> awaitedZones = new HashSet<>(indicesByZone.keySet());
    indicesByZone.forEach(
        (zone, indices) ->
            watchtowers.queryCountersignatures(
                zone,
                records.getFirst().terms().sender().zone(),
                indices.stream()
                    .map(index -> records.get(index).state().debit().linkSequence())
                    .toList(),
                priority,
                answer -> {
                  if (answer != null) {
                    addCredits(records, indices, answer.credits());
                  }
                  if (answer == null || !answer.isComplete()) {
                    reply.addLabel(Reply.Label.FINALITY_UNKNOWN);
                  }
                  awaitedZones.remove(zone);
                  if (awaitedZones.isEmpty()) {
                    nextResolver.accept(new StatePage(records, page.headSequence()), reply);
                  }
                }));
  }

  private static void addCredits(
      List<StateRecord> records, List<Integer> indices, List<QueryTopics.LinkCredit> credits) {
    for (int i = 0; i < Math.min(indices.size(), credits.size()); i++) {
      StateEvidence state = records.get(indices.get(i)).state();
      if (credits.get(i).transferId().equals(state.debit().transfer().id())) {
        records.set(indices.get(i), StateRecord.ofFinal(state, credits.get(i).countersignature()));
      }
    }
  }
}
