package io.nereid.client.store;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An experiment: {@link KeyValueLog} on SQLite, with group commits off the event loop. */
final class SqliteMap {
  private final EventLoop loop;
  private final Connection reader;
  private final Connection writer;
  private final PreparedStatement selectName;
  private final PreparedStatement selectSequence;
  private final Map<Hash, byte[]> uncommitted = new LinkedHashMap<>();
  private Map<Hash, byte[]> queued = new LinkedHashMap<>();
  private Map<Hash, byte[]> writing = Map.of();
  private List<Runnable> callbacks = new ArrayList<>();
  private boolean isWriting;

  SqliteMap(EventLoop loop, String file) {
    this.loop = loop;
    try {
      writer = DriverManager.getConnection("jdbc:sqlite:" + file);
      try (Statement statement = writer.createStatement()) {
        statement.execute("PRAGMA journal_mode = WAL");
        statement.execute("PRAGMA synchronous = FULL");
        statement.execute("PRAGMA cache_size = -65536");
        statement.execute("PRAGMA wal_autocheckpoint = 16384");
        statement.execute(
            "CREATE TABLE IF NOT EXISTS names (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID");
        statement.execute(
            "CREATE TABLE IF NOT EXISTS sequences (key INTEGER PRIMARY KEY, value BLOB)");
      }
      writer.setAutoCommit(false);
      reader = DriverManager.getConnection("jdbc:sqlite:" + file);
      try (Statement statement = reader.createStatement()) {
        statement.execute("PRAGMA mmap_size = 8000000000");
      }
      selectName = reader.prepareStatement("SELECT value FROM names WHERE key = ?");
      selectSequence = reader.prepareStatement("SELECT value FROM sequences WHERE key = ?");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  byte @Nullable [] get(Hash key) {
    for (Map<Hash, byte[]> changes : List.of(uncommitted, queued, writing)) {
      byte[] value = changes.get(key);
      if (value != null) {
        return value;
      }
    }
    try (ResultSet row = bindKey(key, selectName, selectSequence).executeQuery()) {
      return row.next() ? row.getBytes(1) : null;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  void put(Hash key, byte[] value) {
    uncommitted.put(key, value);
  }

  void commit(Runnable callback) {
    queued.putAll(uncommitted);
    uncommitted.clear();
    callbacks.add(callback);
    startWrite();
  }

  void close() {
    try (reader;
        writer) {
      selectName.close();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void startWrite() {
    if (isWriting || callbacks.isEmpty()) {
      return;
    }
    isWriting = true;
    Map<Hash, byte[]> changes = queued;
    List<Runnable> waiting = callbacks;
    writing = changes;
    queued = new LinkedHashMap<>();
    callbacks = new ArrayList<>();
    loop.runBlocking(
        () -> writeChanges(changes),
        () -> {
          isWriting = false;
          writing = Map.of();
          waiting.forEach(Runnable::run);
          startWrite();
        });
  }

  private void writeChanges(Map<Hash, byte[]> changes) {
    try (PreparedStatement names = writer.prepareStatement("REPLACE INTO names VALUES (?, ?)");
        PreparedStatement sequences =
            writer.prepareStatement("REPLACE INTO sequences VALUES (?, ?)")) {
      for (Map.Entry<Hash, byte[]> change : changes.entrySet()) {
        PreparedStatement statement = bindKey(change.getKey(), names, sequences);
        statement.setBytes(2, change.getValue());
        statement.addBatch();
      }
      names.executeBatch();
      sequences.executeBatch();
      writer.commit();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Table 2 holds the transfers in flight, so it reuses its rows. */
  private static PreparedStatement bindKey(
      Hash key, PreparedStatement names, PreparedStatement sequences) throws SQLException {
    if (key.word0() < 0) {
      names.setBytes(1, Codec.of(Hash.class).encode(key));
      return names;
    }
    sequences.setLong(
        1, key.word0() << 48 | (key.word0() == 2 ? key.word1() % 4_096 : key.word1()));
    return sequences;
  }
}
