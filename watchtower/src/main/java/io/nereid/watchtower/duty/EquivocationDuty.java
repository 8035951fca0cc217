package io.nereid.watchtower.duty;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ZoneAccount;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves on the ledger that the zone's current key signed two headers of one height. */
final class EquivocationDuty {
  private static final Logger LOG = LoggerFactory.getLogger(EquivocationDuty.class);

  private final DutyContext context;
  private final ClaimQueue<Integer> queue;
  private final Map<Integer, Claim> claimsByGeneration = new HashMap<>();

  EquivocationDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimQueue<>(
            context, "equivocation", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void addConflict(SignedHeader first, SignedHeader second) {
    BlockHeader header = first.header();
    int generation = header.generation();
    if (generation == second.header().generation() && !claimsByGeneration.containsKey(generation)) {
      LOG.error(
          "The key of generation {} of zone {} signed two headers of height {}",
          generation,
          header.zone(),
          header.height());
      claimsByGeneration.put(generation, new Claim.HeaderEquivocation(first, second));
      // No delay: the other watchtowers may not have seen the second header.
      queue.add(generation, Duration.ZERO);
    }
  }

  private void buildClaims(
      List<Integer> generations, Consumer<@Nullable Map<Integer, Claim>> callback) {
    Map<Integer, Claim> claims = new HashMap<>(claimsByGeneration);
    claims
        .keySet()
        .removeIf(generation -> !generations.contains(generation) || isStopped(generation));
    callback.accept(claims);
  }

  private boolean isStopped(int generation) {
    if (context.ledger().getHead() == null) {
      return false;
    }
    ZoneAccount account = context.getAccount();
    return account.isSealed()
        || generation < account.getGeneration()
        || account.keys().getLast().retired();
  }
}
