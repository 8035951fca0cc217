package io.nereid.zone.replica;

import io.nereid.zone.leader.ZoneContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The zones that a group replica has served, or may serve, since its start. A zone that moves in is
 * added when the topology or the log first names it. Owned by the event loop.
 */
public final class ZoneContexts {
  private final IntFunction<ZoneContext> factory;
  private final Map<Integer, ZoneContext> contexts = new LinkedHashMap<>();
  private Consumer<ZoneContext> listener = _ -> {};

  ZoneContexts(IntFunction<ZoneContext> factory) {
    this.factory = factory;
  }

  public ZoneContext getContext(int zone) {
    ZoneContext context = contexts.get(zone);
    if (context == null) {
      context = factory.apply(zone);
      contexts.put(zone, context);
      listener.accept(context);
    }
    return context;
  }

  public List<ZoneContext> listContexts() {
    return List.copyOf(contexts.values());
  }

  /** {@code addedListener} receives the zones that are added from now on. */
  public void setListener(Consumer<ZoneContext> addedListener) {
    listener = addedListener;
  }
}
