package io.nereid.replication;

import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;

/**
 * The log of a state machine without peers. It leads at once, commits each proposal, and stores
 * nothing: the machine must sync its own files before it acts on a command.
 */
public final class SingleMemberLog implements CommandLog {
  private final EventLoop loop;
  private final NodeId localNode;
  private final ReplicatedLog.StateMachine machine;

  public SingleMemberLog(Environment env, ReplicatedLog.StateMachine machine) {
    this.loop = env.loop();
    this.localNode = env.network().getLocalNode();
    this.machine = machine;
    loop.execute(machine::onLeadershipGained);
  }

  @Override
  public void propose(byte[] command) {
    loop.execute(() -> machine.apply(command));
  }

  @Override
  public NodeId getLeader() {
    return localNode;
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  public void reportReadiness(int readiness) {}

  @Override
  public void prepareShutdown(Runnable onDone) {
    onDone.run();
  }
}
