package io.nereid.client.rpc;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.json.JsonTranscoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The HTTP API of one zone. Owned by the event loop. {@link ChannelReader} reads channels. */
public final class ZoneClient {
  private final int zone;

  private final ServerGroup replicas;
  private final ServerGroup servers;
  private final RefreshingVerifier verifier;

  ZoneClient(int zone, ServerGroup replicas, ServerGroup servers, RefreshingVerifier verifier) {
    this.zone = zone;
    this.replicas = replicas;
    this.servers = servers;
    this.verifier = verifier;
  }

  /** Returns the gateways if the topology has any, and otherwise the replicas. */
  public ServerGroup getServers() {
    return servers;
  }

  public ServerGroup getReplicas() {
    return replicas;
  }

  /** Returns the verified outcome. A failure leaves it unknown unless the error says otherwise. */
  public CompletableFuture<Outcome> submit(Submission submission, Duration timeout) {
    Deadline deadline = Deadline.after(servers.loop(), timeout);
    byte[] json = JsonTranscoder.encode(submission, Submission.class);
    return servers
        .fetch(
            ServerGroup.createPost("/v1/transfers", "application/json", json),
            body -> JsonTranscoder.decode(body, Outcome.class),
            timeout)
        .thenCompose(
            outcome ->
                verifier.verify(
                    zone,
                    outcome,
                    (keys, item) -> item.verify(submission.transfer(), keys),
                    deadline));
  }

  /** Returns the unsigned heads of at most {@link BatchFormat#MAX_ITEMS} channels, in order. */
  public CompletableFuture<List<ChannelView>> readChannels(
      List<ReadAuthorization> authorizations, Duration timeout) {
    return servers.fetch(
        ServerGroup.createPost(
            "/v1/channels/batch",
            BatchFormat.CONTENT_TYPE,
            BatchFormat.READS.encode(authorizations)),
        BatchFormat.CHANNELS::decode,
        timeout);
  }
}
