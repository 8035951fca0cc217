package io.nereid.merchant.store;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.regex.Pattern;

/** Creates or upgrades the tables, and ties the database to one channel. */
public final class Schema {
  /** Version N is the result of the scripts {@code schema-1.sql} to {@code schema-N.sql}. */
  private static final int VERSION = 3;

  private record Identity(long version, String channel) {}

  private Schema() {}

  public static void migrate(Database database, Hash networkId, Address address) {
    String channel = address + " on network " + networkId;
    database.callInTransaction(
        sql -> {
          database.lockSchema(sql);
          sql.update(
              "CREATE TABLE IF NOT EXISTS merchant_schema (version BIGINT NOT NULL, channel TEXT NOT NULL)");
          sql.update(
              "INSERT INTO merchant_schema SELECT 0, ? WHERE NOT EXISTS (SELECT 1 FROM merchant_schema)",
              channel);
          Identity stored =
              sql.query(
                      "SELECT version, channel FROM merchant_schema",
                      row -> new Identity(row.getLong(1), row.getString(2)))
                  .getFirst();
          if (!stored.channel.equals(channel)) {
            throw new IllegalArgumentException(
                "the database belongs to " + stored.channel + ", expected " + channel);
          }
          Ranges.require("the database's schema version", stored.version, 0, VERSION);
          for (long version = stored.version + 1; version <= VERSION; version++) {
            Pattern.compile(";\n").splitAsStream(readScript(version)).forEach(sql::update);
          }
          if (stored.version == 0) {
            // Another database of this channel may have retired the tokens from the default one.
            sql.update(
                "UPDATE leader SET restore_token = ?",
                new SecureRandom().nextLong(Long.MAX_VALUE / 2));
          }
          return sql.update("UPDATE merchant_schema SET version = ?", VERSION);
        });
  }

  private static String readScript(long version) {
    try (InputStream in =
        Objects.requireNonNull(Schema.class.getResourceAsStream("schema-" + version + ".sql"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
