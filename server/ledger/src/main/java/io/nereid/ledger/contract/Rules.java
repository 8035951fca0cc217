package io.nereid.ledger.contract;

/** The rules of the open block. Older versions exist only so that logs replay to their blocks. */
final class Rules {
  Instruction.ActivateRules activation;

  Rules(Instruction.ActivateRules activation) {
    this.activation = activation;
  }

  boolean isBeforeV3() {
    return activation.version() < 3;
  }
}
