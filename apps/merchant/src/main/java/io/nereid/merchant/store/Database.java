package io.nereid.merchant.store;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.nereid.merchant.RequestException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A pool of connections, and all that differs between SQLite and PostgreSQL. Thread-safe. */
public final class Database implements AutoCloseable {
  private static final String SQLITE_PREFIX = "jdbc:sqlite:";
  private static final String POSTGRES_PREFIX = "jdbc:postgresql:";
  private static final int POSTGRES_POOL_SIZE = 16;
  private static final long SCHEMA_LOCK_ID = 0x6e6572656964L;

  private final String clientName = "nereid-" + UUID.randomUUID();
  private final HikariDataSource pool;

  /** One more connection to PostgreSQL, since a stalled server can block all of {@link #pool}. */
  private final @Nullable HikariDataSource monitorPool;

  private final boolean isPostgres;
  private final boolean storesAllUnicode;
  private final Runnable commitObserver;

  public Database(String url) {
    this(url, () -> {});
  }

  /**
   * {@code commitObserver} runs before and after each commit, where a test can inject a failure.
   */
  public Database(String url, Runnable commitObserver) {
    this.commitObserver = commitObserver;
    this.isPostgres = url.startsWith(POSTGRES_PREFIX);
    if (!isPostgres && !url.startsWith(SQLITE_PREFIX)) {
      // The rest of the URL may hold a password.
      throw new IllegalArgumentException(
          "the database URL starts with '%s', expected %s//HOST/DATABASE or %sFILE"
              .formatted(url.split("[/?@ ]", 2)[0], POSTGRES_PREFIX, SQLITE_PREFIX));
    }
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(url);
    config.setConnectionTimeout(5_000);
    if (isPostgres) {
      config.setMaximumPoolSize(POSTGRES_POOL_SIZE);
      config.addDataSourceProperty("socketTimeout", "30");
      // A plan that was cached while a table was small would keep scanning all of it.
      config.setConnectionInitSql(
          "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET jit = off; SET plan_cache_mode = force_custom_plan; SET application_name = '"
              + clientName
              // A paused or disconnected server must not keep its row locks, and no abandoned
              // statement may keep waiting.
              + "'; SET idle_in_transaction_session_timeout = '10s'; SET lock_timeout = '20s'");
    } else {
      // SQLite has one writer, and a second one would poll for the lock.
      config.setMaximumPoolSize(1);
      config.addDataSourceProperty("journal_mode", "WAL");
      config.addDataSourceProperty("synchronous", "FULL");
      config.addDataSourceProperty("transaction_mode", "IMMEDIATE");
      config.addDataSourceProperty("busy_timeout", "30000");
    }
    try {
      this.pool = new HikariDataSource(config);
    } catch (RuntimeException e) {
      throw new StoreException(e);
    }
    this.monitorPool = isPostgres ? createMonitorPool(config) : null;
    // SQL_ASCII stores the client's bytes unconverted.
    this.storesAllUnicode =
        !isPostgres
            || call(
                    sql ->
                        sql.queryLong(
                            "SELECT COUNT(*) WHERE current_setting('server_encoding') IN ('UTF8', 'SQL_ASCII')"))
                == 1;
  }

  /** It connects at its first use. */
  private static HikariDataSource createMonitorPool(HikariConfig config) {
    HikariDataSource monitorPool = new HikariDataSource();
    config.copyStateTo(monitorPool);
    monitorPool.setMinimumIdle(0);
    monitorPool.setMaximumPoolSize(1);
    return monitorPool;
  }

  public static String toSqliteUrl(Path file) {
    return SQLITE_PREFIX + file.toUri();
  }

  /** Runs {@code work} outside a transaction: each statement commits by itself. */
  public <T> T call(Function<Sql, T> work) {
    try (Connection connection = pool.getConnection()) {
      return work.apply(new Sql(connection));
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  /** Commits {@code work}, or rolls it back if it throws. */
  public <T> T callInTransaction(Function<Sql, T> work) {
    try {
      Connection connection = pool.getConnection();
      boolean isReusable = false;
      try {
        connection.setAutoCommit(false);
        T result;
        try {
          result = work.apply(new Sql(connection));
        } catch (RequestException refusal) {
          connection.rollback();
          connection.setAutoCommit(true);
          isReusable = true;
          throw refusal;
        }
        commitObserver.run();
        connection.commit();
        connection.setAutoCommit(true);
        isReusable = true;
        commitObserver.run();
        return result;
      } finally {
        if (isReusable) {
          connection.close();
        } else {
          // After a failure the driver may assume a transaction that SQLite has ended, and each
          // later statement would commit by itself. Closing the session rolls back.
          pool.evictConnection(connection);
        }
      }
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  /**
   * Returns false if {@code text} has a NUL, which PostgreSQL rejects, or a character that the
   * database's encoding lacks. Call it outside a transaction.
   */
  public boolean canStore(String text) {
    if (text.indexOf(0) >= 0) {
      return false;
    }
    if (storesAllUnicode || text.chars().allMatch(character -> character < 0x80)) {
      return true;
    }
    try {
      return call(sql -> sql.queryLong("SELECT length(?)", text)) > 0;
    } catch (StoreException e) {
      if (e.isUnencodableText()) {
        return false;
      }
      throw e;
    }
  }

  String getClientName() {
    return clientName;
  }

  /** Returns true if the pool {@code name} is known to have no connection, as after a crash. */
  public boolean isDisconnected(String name) {
    return isPostgres
        && call(
                sql ->
                    sql.queryLong(
                        "SELECT COUNT(*) FROM pg_stat_activity WHERE application_name = ?", name))
            == 0;
  }

  /** Serializes the transactions of servers that start at the same time. */
  void lockSchema(Sql sql) {
    if (isPostgres) {
      sql.query("SELECT pg_advisory_xact_lock(?)", _ -> true, SCHEMA_LOCK_ID);
    }
  }

  /**
   * Ends the transactions of a paused or disconnected leader, whose row lock would block a
   * takeover. It does nothing once another standby has ended {@code epoch}.
   */
  void abortLeaderTransactions(long epoch) {
    if (isPostgres) {
      call(
          sql ->
              sql.query(
                  """
          SELECT pg_terminate_backend(pid) FROM pg_locks
          WHERE relation IN ('leader'::regclass, 'invoice_fence'::regclass) AND mode = 'RowExclusiveLock'
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND (SELECT epoch FROM leader) = ?
          """,
                  _ -> true,
                  epoch));
    }
  }

  /**
   * Ends all transactions of each other server that has left one open for 3 s. With only the idle
   * timeout, each one that waits for a lock would get it in turn, and stall for as long again.
   */
  public void abortStalledTransactions() {
    if (monitorPool == null) {
      return;
    }
    try (Connection connection = monitorPool.getConnection()) {
      new Sql(connection)
          .query(
              """
          WITH open_sessions AS (
            SELECT * FROM pg_stat_activity
            WHERE application_name LIKE 'nereid-%' AND application_name <> ? AND xact_start IS NOT NULL
              AND datname = current_database() AND usename = current_user)
          SELECT pg_terminate_backend(pid) FROM open_sessions WHERE application_name IN (
            SELECT application_name FROM open_sessions
            WHERE wait_event_type = 'Client' AND state_change < now() - interval '3 s')
          """,
              _ -> true, clientName);
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  @Override
  public void close() {
    pool.close();
    if (monitorPool != null) {
      monitorPool.close();
    }
  }
}
