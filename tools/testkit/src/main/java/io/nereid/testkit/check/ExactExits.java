package io.nereid.testkit.check;

/** P5: an exit pays the channel's true title, no less and no more. */
final class ExactExits extends Invariant {
  ExactExits(History history) {
    super("P5", history);
  }

  static boolean isPaidExactly(ChannelRecord channel) {
    return channel.exitPayouts.equals(channel.computeTitle());
  }

  @Override
  void onFinished() {
    for (ChannelRecord channel : history.channels.values()) {
      require(
          channel.exiting ? isPaidExactly(channel) : channel.exitPayouts.signum() == 0,
          "%s was paid %s, with the title %s and exiting=%b",
          channel.address,
          channel.exitPayouts,
          channel.computeTitle(),
          channel.exiting);
    }
  }
}
