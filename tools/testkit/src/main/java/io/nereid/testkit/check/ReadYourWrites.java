package io.nereid.testkit.check;

/** P4: a read shows every state of the channel that was confirmed or read before it began. */
final class ReadYourWrites extends Invariant {
  ReadYourWrites(History history) {
    super("P4", history);
  }

  @Override
  void onStateHead(ReadStart start, long sequence) {
    require(
        sequence >= start.sequence(),
        "a read of %s ended at sequence %d after a client saw state %d",
        start.channel(),
        sequence,
        start.sequence());
  }
}
