package io.nereid.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes items from one event loop to another in order, with one task for many items. */
public final class Mailbox<T> {
  private final EventLoop source;
  private final EventLoop destination;
  private final Consumer<T> receiver;
  private List<T> items = new ArrayList<>();

  public Mailbox(EventLoop source, EventLoop destination, Consumer<T> receiver) {
    this.source = source;
    this.destination = destination;
    this.receiver = receiver;
  }

  /** Must be called on the source loop. */
  public void post(T item) {
    if (source.equals(destination)) {
      receiver.accept(item);
      return;
    }
    if (items.isEmpty()) {
      source.execute(this::flush);
    }
    items.add(item);
  }

  private void flush() {
    List<T> batch = items;
    items = new ArrayList<>();
    destination.execute(() -> batch.forEach(receiver));
  }
}
