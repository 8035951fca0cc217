package io.nereid.watchtower.duty;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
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

/** Proves on the ledger that the zone's key signed two headers or two successors of one state. */
final class EquivocationDuty {
  private static final Logger LOG = LoggerFactory.getLogger(EquivocationDuty.class);

  private final DutyContext context;
  private final ClaimSubmitter<Integer> queue;
  private final Map<Integer, Claim> claimsByGeneration = new HashMap<>();

  EquivocationDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimSubmitter<>(
            context, "equivocation", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void addConflict(SignedHeader first, SignedHeader second) {
    BlockHeader header = first.header();
    if (header.generation() == second.header().generation()) {
      addProof(
          header.generation(),
          new Claim.HeaderEquivocation(first, second),
          verifier -> List.of(first, second).forEach(verifier::verifyHeader),
          "two headers of height " + header.height());
    }
  }

  void addConflict(Claim.StateEquivocation proof) {
    Transfer terms = proof.first().terms();
    addProof(
        proof.first().inclusion().header().generation(),
        proof,
        verifier -> List.of(proof.first(), proof.second()).forEach(verifier::verifyDebit),
        "two states " + terms.sequence() + " of channel " + terms.sender());
  }

  /** Returns whether a proof against {@code generation} could still change the ledger. */
  boolean isActiveKey(int generation) {
    if (!context.isRegistered()) {
      return true;
    }
    ZoneAccount account = context.getAccount();
    return !account.isSealed() && generation >= account.getGeneration() && !account.isKeyRetired();
  }

  /** A key has one claim, so an invalid proof must not take the position of a valid one. */
  private void addProof(
      int generation, Claim proof, Consumer<EvidenceVerifier> verification, String description) {
    if (claimsByGeneration.containsKey(generation)) {
      return;
    }
    try {
      verification.accept(
          new EvidenceVerifier(context.getLedgerHead().toRegistry().acceptRetiredKeys()));
    } catch (MalformedException | VerificationException e) {
      LOG.error("Zone {} has {}, but no proof: {}", context.zone(), description, e.getMessage());
      return;
    }
    LOG.error(
        "The key of generation {} of zone {} signed {}", generation, context.zone(), description);
    claimsByGeneration.put(generation, proof);
    // No delay: the other watchtowers may not have seen the second signature.
    queue.add(generation, Duration.ZERO);
  }

  private void buildClaims(
      List<Integer> generations, Consumer<@Nullable Claims<Integer>> callback) {
    Map<Integer, Claim> claims = new HashMap<>(claimsByGeneration);
    claims
        .keySet()
        .removeIf(generation -> !generations.contains(generation) || !isActiveKey(generation));
    callback.accept(new Claims<>(claims));
  }
}
