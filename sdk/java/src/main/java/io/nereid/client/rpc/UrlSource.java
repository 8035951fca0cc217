package io.nereid.client.rpc;

import java.util.List;

/** The base URLs of a group of servers, which may change. */
interface UrlSource {
  /** Returns the same object for as long as the URLs are unchanged. */
  List<String> getUrls();

  /** Reports that one of the servers did not answer, so it may have moved. */
  default void reportUnreachable() {}

  /** Reports that a server named a leader outside the group, so the zone may have moved. */
  default void reportMoved() {}
}
