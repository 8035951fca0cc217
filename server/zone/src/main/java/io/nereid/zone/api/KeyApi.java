package io.nereid.zone.api;

import io.nereid.protocol.api.HeldKey;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Lets the operator check that a replica holds the next key, before the current one is retired. */
public final class KeyApi {
  private KeyApi() {}

  public static void addRoute(Router router, IntFunction<@Nullable SigningKey> keyOfGeneration) {
    router.addRoute(
        "GET",
        "/v1/keys/{generation}",
        (exchange, parameters) -> {
          String generation = parameters.getFirst();
          if (!generation.matches("\\d{1,9}")) {
            throw new MalformedException("generation is '" + generation + "', expected a number");
          }
          SigningKey key = keyOfGeneration.apply(Integer.parseInt(generation));
          Responses.sendJson(exchange, new HeldKey(key == null ? null : key.getPublicKey()));
        });
  }
}
