package io.nereid.zone.leader;

import io.nereid.runtime.EventLoop;

/** What a group's leader has last heard from one zone. Owned by the event loop. */
final class PeerZone {
  private final int zone;
  private final EventLoop loop;
  private PeerGroup group;
  private boolean isServing;
  private long heardNanos;

  /** 0 until the zone says otherwise, so that a new leader opens no channel in a full zone. */
  private int allowance;

  PeerZone(int zone, PeerGroup group, EventLoop loop) {
    this.zone = zone;
    this.group = group;
    this.loop = loop;
    heardNanos = loop.nanoTime();
  }

  int getZone() {
    return zone;
  }

  PeerGroup getGroup() {
    return group;
  }

  /** Exchanges the totals with {@code target}, since segments went to the other group. */
  void moveTo(PeerGroup target) {
    group.removeZone(this);
    group = target;
    isServing = false;
    target.addZone(this);
    target.requestComplete();
    target.sendComplete();
  }

  boolean isServing() {
    return isServing;
  }

  /** See {@link LinkUpdate.ZoneUpdate}. */
  int getAllowance() {
    return allowance;
  }

  /** Returns when the zone was last known to have a leader, or the start of this term. */
  long getHeardNanos() {
    return heardNanos;
  }

  void onUpdate(LinkUpdate.ZoneUpdate update) {
    isServing = update.isServing();
    if (isServing) {
      allowance = update.allowance();
      heardNanos = loop.nanoTime();
    }
  }

  /** An update from the zone's group says that the zone has not changed. */
  void onGroupHeard(long nowNanos) {
    if (isServing) {
      heardNanos = nowNanos;
    }
  }
}
