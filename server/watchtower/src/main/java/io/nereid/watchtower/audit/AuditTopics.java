package io.nereid.watchtower.audit;

import io.nereid.runtime.net.Topic;
import java.util.List;

/** The messages with which watchtowers exchange the parts of a cut. */
final class AuditTopics {
  static final Topic<Request> REQUESTS = Topic.of(45, Request.class);
  static final Topic<Response> RESPONSES = Topic.of(46, Response.class);

  /** Asks for one {@link Response} about each of {@code zones}. */
  record Request(long requestId, long epoch, List<Integer> zones) {}

  record Response(long requestId, int zone, ZoneReport report) {}

  private AuditTopics() {}
}
