package io.nereid.cli;

import io.nereid.merchant.store.Database;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A copy of a merchant's tables. It is taken and restored in one transaction each. */
record MerchantBackup(Database database, boolean isPostgres, String tablePrefix) {
  private static final AtomicInteger BACKUP_COUNT = new AtomicInteger();

  /** In the order in which a leader locks them. */
  private static final List<String> TABLES =
      List.of(
          "leader",
          "invoice_fence",
          "invoices",
          "events",
          "dead_letters",
          "payouts",
          "outgoing_payments",
          "grants",
          "charges",
          "api_keys");

  static MerchantBackup create(Database database, boolean isPostgres) {
    MerchantBackup backup =
        new MerchantBackup(database, isPostgres, "old" + BACKUP_COUNT.incrementAndGet() + "_");
    backup.runOnTables(
        table ->
            List.of("CREATE TABLE " + backup.tablePrefix + table + " AS SELECT * FROM " + table));
    return backup;
  }

  void restore() {
    runOnTables(
        table ->
            List.of(
                "DELETE FROM " + table,
                "INSERT INTO " + table + " SELECT * FROM " + tablePrefix + table));
  }

  private void runOnTables(Function<String, List<String>> toStatements) {
    database.callInTransaction(
        sql -> {
          if (isPostgres) {
            sql.update("LOCK TABLE " + String.join(", ", TABLES) + " IN EXCLUSIVE MODE");
          }
          TABLES.forEach(table -> toStatements.apply(table).forEach(sql::update));
          return true;
        });
  }
}
