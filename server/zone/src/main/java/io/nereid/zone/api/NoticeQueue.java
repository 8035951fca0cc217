package io.nereid.zone.api;

import io.nereid.peer.gateway.GatewayTopics.Event;
import io.nereid.protocol.codec.Bytes;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The events for one gateway since its last notice. Streams times credits has no bound, so beyond a
 * budget it keeps only each chain's head, and the gateway reads the records as pages.
 */
final class NoticeQueue {
  /** Of an event without a record. The longest has an error. */
  private static final int MAX_EVENT_BYTES = 500;

  private final List<Event> events = new ArrayList<>();

  /** By subscription. */
  private final Map<Long, Long> heads = new LinkedHashMap<>();

  private int recordBytes;

  /** Returns about how many bytes {@code events} take in a notice. */
  static int countBytes(List<Event> events) {
    int byteCount = 0;
    for (Event event : events) {
      byteCount +=
          event instanceof Event.Advanced advanced && advanced.credit() != null
              ? advanced.credit().size()
              : MAX_EVENT_BYTES;
    }
    return byteCount;
  }

  /** Returns whether a record fits, if {@code connectionBytes} already wait for the gateway. */
  boolean hasRecordCapacity(long connectionBytes) {
    return recordBytes < ZoneLimits.MAX_NOTICE_RECORD_BYTES
        && connectionBytes + recordBytes < ZoneLimits.MAX_NOTICE_CONNECTION_BYTES;
  }

  void addRecord(long id, long sequence, Bytes credit) {
    recordBytes += credit.size();
    moveHeadToEvents(id);
    events.add(new Event.Advanced(id, sequence, credit));
  }

  void addHead(long id, long sequence) {
    heads.merge(id, sequence, Math::max);
  }

  void addEnd(Event.Ended end) {
    moveHeadToEvents(end.id());
    events.add(end);
  }

  /** Empties this queue, and returns the events of at least one notice. */
  List<List<Event>> takeNotices() {
    List.copyOf(heads.keySet()).forEach(this::moveHeadToEvents);
    List<List<Event>> notices = new ArrayList<>();
    for (int from = 0;
        from == 0 || from < events.size();
        from += ZoneLimits.MAX_EVENTS_PER_NOTICE) {
      notices.add(
          List.copyOf(
              events.subList(
                  from, Math.min(events.size(), from + ZoneLimits.MAX_EVENTS_PER_NOTICE))));
    }
    events.clear();
    recordBytes = 0;
    return notices;
  }

  /** Keeps the events of one subscription in order. */
  private void moveHeadToEvents(long id) {
    Long head = heads.remove(id);
    if (head != null) {
      events.add(new Event.Advanced(id, head, null));
    }
  }
}
