package io.nereid.watchtower.acceptor;

import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.membership.ProcessNumbers;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable state of {@link Incarnations}. Owned by the acceptor's loop. */
final class NumberFile {
  static final Codec<Content> CODEC = Codec.of(Content.class).withVersion(1);

  private static final Logger LOG = LoggerFactory.getLogger(NumberFile.class);

  record Content(ProcessNumbers numbers, ProcessNumbers establishedNumbers) {
    static final Content EMPTY = new Content(ProcessNumbers.NONE, ProcessNumbers.NONE);
  }

  private final EventLoop loop;
  private final AtomicFile file;
  private Content nextContent = Content.EMPTY;
  private List<Runnable> nextCallbacks = new ArrayList<>();
  private boolean isWriting;

  NumberFile(EventLoop loop, AtomicFile file) {
    this.loop = loop;
    this.file = file;
  }

  /** Blocks on the disk. A damaged file is like an empty disk, whose numbers the peers supply. */
  Content read() {
    try {
      return file.read().map(CODEC::decode).orElse(Content.EMPTY);
    } catch (CorruptDataException e) {
      LOG.warn("Ignoring the stored process numbers: {}", e.getMessage());
      return Content.EMPTY;
    }
  }

  /** Callbacks run in the order of the calls, once {@code content} or a later one is durable. */
  void write(Content content, Runnable onDurable) {
    nextContent = content;
    nextCallbacks.add(onDurable);
    startWrite();
  }

  private void startWrite() {
    if (isWriting || nextCallbacks.isEmpty()) {
      return;
    }
    isWriting = true;
    byte[] bytes = CODEC.encode(nextContent);
    List<Runnable> callbacks = nextCallbacks;
    nextCallbacks = new ArrayList<>();
    loop.runBlocking(
        () -> file.write(bytes),
        () -> {
          isWriting = false;
          callbacks.forEach(Runnable::run);
          startWrite();
        });
  }
}
