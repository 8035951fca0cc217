package io.nereid.zone.leader;

import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;

/**
 * What a group's zones share during one term of its leadership. Each zone that can sign adds a
 * {@link Leader}. Owned by the event loop.
 */
public final class GroupLeader {
  private final ScopedLoop loop;
  private final GroupSequencer sequencer;
  private final GroupLinks links;

  /** {@code context} is that of the group's first zone. */
  public GroupLeader(ZoneContext context, BatchLog log) {
    loop = new ScopedLoop(context.env().loop());
    sequencer = new GroupSequencer(loop, log, context.clients().getCalls());
    links = new GroupLinks(context, loop);
  }

  public void onLinkUpdate(NodeId sender, LinkUpdate update) {
    links.onUpdate(sender, update);
  }

  /** Ends the term. The caller stops the zones' leaders. */
  public void stop() {
    loop.cancel();
    sequencer.stop();
  }

  GroupSequencer getSequencer() {
    return sequencer;
  }

  GroupLinks getLinks() {
    return links;
  }
}
