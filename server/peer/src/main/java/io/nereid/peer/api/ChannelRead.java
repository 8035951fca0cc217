package io.nereid.peer.api;

import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The arguments of a read that {@code token} must authorize for {@code channel}. */
public record ChannelRead(Address channel, ReadAuthorization token) {
  /** Parses a request whose first path parameter is the channel. */
  public static ChannelRead parse(HttpRequest request, List<String> path) {
    return new ChannelRead(
        Address.parse(path.getFirst()),
        ReadAuthorization.fromHeader(request.headers().get("authorization")));
  }
}
