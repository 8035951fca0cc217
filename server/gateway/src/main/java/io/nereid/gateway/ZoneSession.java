package io.nereid.gateway;

import java.util.List;

/** One zone's subscriptions, which follow it from group to group. Owned by the core loop. */
final class ZoneSession {
  private final int zone;
  private final Backend replicas;
  private final ZoneLeader leader;
  private GroupSession group;

  ZoneSession(int zone, Backend replicas, ZoneLeader leader, GroupSession group) {
    this.zone = zone;
    this.replicas = replicas;
    this.leader = leader;
    this.group = group;
    group.addZone(zone, leader, List.of());
  }

  GroupSession getGroup() {
    return group;
  }

  void subscribe(GroupSession.Subscriber subscriber) {
    group.subscribe(subscriber);
  }

  void unsubscribe(GroupSession.Subscriber subscriber) {
    group.unsubscribe(subscriber);
  }

  /** The open calls follow with the next notice of {@code target} that lists the zone. */
  void moveTo(GroupSession target) {
    leader.forget();
    replicas.replaceNodes(target.listReplicas());
    target.addZone(zone, leader, group.removeZone(zone));
    group = target;
  }
}
