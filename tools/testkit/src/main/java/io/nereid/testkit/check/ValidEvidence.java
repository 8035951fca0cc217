package io.nereid.testkit.check;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.ledger.KeyRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** P1: all evidence verifies offline, against the keys that the ledger has registered. */
final class ValidEvidence {
  private final History history;
  private EvidenceVerifier verifier;

  /** Checks of evidence that no recorded ledger head confirms yet, such as a new generation's. */
  private final List<Consumer<EvidenceVerifier>> deferredChecks = new ArrayList<>();

  ValidEvidence(History history) {
    this.history = history;
    this.verifier = new EvidenceVerifier(history.registry);
  }

  /** Returns false, having reported it, if {@code check} rejects the evidence. */
  boolean verify(List<Inclusion> inclusions, Consumer<EvidenceVerifier> check) {
    if (inclusions.stream().anyMatch(inclusion -> isGenerationUnknown(inclusion.header()))) {
      deferredChecks.add(check);
      return true;
    }
    return runCheck(
        "P1",
        () -> {
          try {
            check.accept(getVerifier());
          } catch (UnconfirmedEvidenceException _) {
            deferredChecks.add(check);
          }
        });
  }

  boolean runCheck(String promise, Runnable check) {
    try {
      check.run();
      return true;
    } catch (VerificationException e) {
      history.violations.add(
          new Violation(promise, "ValidEvidence", String.valueOf(e.getMessage())));
      return false;
    }
  }

  void runDeferredChecks() {
    deferredChecks.forEach(check -> runCheck("P1", () -> check.accept(getVerifier())));
    deferredChecks.clear();
  }

  private boolean isGenerationUnknown(BlockHeader header) {
    return header.zone() >= history.registry.getZoneCount()
        || header.generation() >= history.registry.zones().get(header.zone()).size();
  }

  private EvidenceVerifier getVerifier() {
    // A zone may have signed the evidence before its key was retired.
    KeyRegistry registry = history.registry.acceptRetiredKeys();
    if (!verifier.getRegistry().equals(registry)) {
      verifier = new EvidenceVerifier(registry);
    }
    return verifier;
  }
}
