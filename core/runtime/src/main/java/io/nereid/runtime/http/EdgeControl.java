package io.nereid.runtime.http;

import org.jspecify.annotations.Nullable;

/** What a gateway's logic needs of its listeners. The defaults are those of an idle gateway. */
public interface EdgeControl {
  EdgeControl IDLE = new EdgeControl() {};

  /** Returns false if a page of history should be refused. Thread-safe. */
  default boolean tryAdmitPage() {
    return true;
  }

  /** Returns null while few clients connect. Must be called on the core loop. */
  default @Nullable EdgeLoad getLoad() {
    return null;
  }

  /** Takes the median load of the other gateways. Must be called on the core loop. */
  default void setPeerLoad(EdgeLoad median) {}
}
