package io.nereid.zone.api;

import io.nereid.protocol.api.HeldKey;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.zone.replica.ReplicaKey;
import io.nereid.zone.replica.ZoneKeys;

/** Lets the operator check that a replica holds the next key, before the current one is retired. */
public final class KeyApi {
  private KeyApi() {}

  public static void addRoute(Router router, int zone, ZoneKeys keys) {
    router.addRoute(
        "GET",
        "/v1/keys/{generation}",
        (exchange, parameters) -> {
          String generation = parameters.getFirst();
          if (!generation.matches("\\d{1,9}")) {
            throw new MalformedException("generation is '" + generation + "', expected a number");
          }
          ReplicaKey key = keys.findKey(zone, Integer.parseInt(generation));
          Responses.sendJson(
              exchange, new HeldKey(key == null ? null : key.signingKey().getPublicKey()));
        });
  }
}
