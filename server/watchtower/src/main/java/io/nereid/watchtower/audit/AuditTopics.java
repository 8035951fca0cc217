package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which watchtowers exchange the parts of a cut. */
final class AuditTopics {
  static final Topic<Request> REQUESTS = Topic.of(45, Request.class);
  static final Topic<AttestedResponse> RESPONSES = Topic.of(47, AttestedResponse.class);

  /** Asks for one {@link Response} about each of {@code zones}. */
  record Request(long requestId, long epoch, List<RequestedZone> zones) {}

  /** A position of {@code zone} with {@code knownBooksHash} is sent without its books. */
  record RequestedZone(int zone, Hash knownBooksHash) {}

  record Response(long requestId, int zone, ZoneReport report) {}

  /** {@code head} is present if the zone has stopped closing epochs. */
  record AttestedResponse(Response response, @Nullable HeadAttestation head) {}

  private AuditTopics() {}
}
