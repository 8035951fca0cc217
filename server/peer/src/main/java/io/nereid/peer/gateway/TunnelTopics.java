package io.nereid.peer.gateway;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** HTTP exchanges between a gateway and any other node, on their one peer connection. */
public final class TunnelTopics {
  public static final Topic<Request> REQUESTS = Topic.ofGateways(120, Request.class);
  public static final Topic<ResponsePart> RESPONSES = Topic.ofGateways(121, ResponsePart.class);

  /** A header or a query parameter. */
  public record Field(String name, String value) {
    public static List<Field> listOf(Map<String, String> map) {
      List<Field> fields = new ArrayList<>(map.size());
      map.forEach((name, value) -> fields.add(new Field(name, value)));
      return fields;
    }

    public static Map<String, String> toMap(List<Field> fields) {
      Map<String, String> map = new TreeMap<>();
      fields.forEach(field -> map.put(field.name, field.value));
      return map;
    }
  }

  public record Request(
      long id, String method, String path, List<Field> query, List<Field> headers, Bytes body) {}

  /**
   * A part of the response to the request {@code id}. Only the first has a status and headers.
   *
   * @param execution tells apart the responses to two copies of one request
   */
  public record ResponsePart(
      long id,
      long execution,
      int index,
      int status,
      List<Field> headers,
      Bytes body,
      boolean isLast) {}

  private TunnelTopics() {}
}
