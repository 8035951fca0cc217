package io.nereid.merchant.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.merchant.RequestException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
  @TempDir Path directory;

  /** SQLite rolls the transaction back by itself, so the driver's own rollback fails. */
  @Test
  void transactionsStayAtomicAfterAFullDisk() {
    try (Database database = new Database(Database.toSqliteUrl(directory.resolve("full.db")))) {
      database.call(sql -> sql.update("CREATE TABLE payments (body BLOB)"));
      database.call(sql -> sql.queryLong("PRAGMA max_page_count = 10"));
      assertThatThrownBy(() -> database.callInTransaction(sql -> insertPayment(sql, 1_000_000)))
          .hasMessageContaining("SQLITE_FULL");
      database.call(sql -> sql.queryLong("PRAGMA max_page_count = 1000000"));

      assertThatThrownBy(
              () ->
                  database.callInTransaction(
                      sql -> {
                        insertPayment(sql, 1);
                        throw new RequestException(RequestException.Code.CONFLICT, "refused");
                      }))
          .isInstanceOf(RequestException.class);
      assertThat(countPayments(database)).isZero();

      database.callInTransaction(sql -> insertPayment(sql, 1));
      assertThat(countPayments(database)).isOne();
    }
  }

  private static int insertPayment(Sql sql, int byteCount) {
    return sql.update("INSERT INTO payments VALUES (?)", (Object) new byte[byteCount]);
  }

  private static long countPayments(Database database) {
    return database.call(sql -> sql.queryLong("SELECT COUNT(*) FROM payments"));
  }
}
