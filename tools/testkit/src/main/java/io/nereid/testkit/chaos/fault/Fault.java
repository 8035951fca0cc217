package io.nereid.testkit.chaos.fault;

/** Injects one fault and heals it. */
public interface Fault {
  void inject(Round round);
}
