package io.nereid.runtime.http;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import java.util.Map;

/** A complete response. Header names are lower case. */
public record HttpResponse(int status, Map<String, String> headers, Bytes body) {
  /**
   * Returns the JSON body of a success, and throws the {@link ApiException} of any other status.
   */
  public <T> T decodeJson(Class<T> type) {
    if (status / 100 != 2) {
      throw new ApiException(Json.decode(body.array(), ApiError.class));
    }
    return Json.decode(body.array(), type);
  }
}
