package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;

/** The outcome of a request to a {@link Backend}: parts up to a last one, or until a failure. */
interface ResponseListener {
  void onPart(TunnelTopics.ResponsePart part);

  void onFailure(ApiError error);
}
