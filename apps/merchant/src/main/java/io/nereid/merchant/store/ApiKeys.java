package io.nereid.merchant.store;

import io.nereid.merchant.RequestException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table of API keys. A secret has 256 random bits, so its SHA-256 is safe to store. */
public record ApiKeys(Sql sql) {
  /**
   * What a key has requested on its latest UTC day. It only rises, unless the database is restored.
   */
  public record Spending(String secretHash, long day, long amount) {
    boolean includes(Spending other) {
      return secretHash.equals(other.secretHash)
          && (day > other.day || (day == other.day && amount >= other.amount));
    }
  }

  /** A key that has a daily limit and is not revoked. */
  public record LimitedKey(long dailyLimit, Spending spending) {}

  /** Returns the new key's secret, which is not stored. */
  public String createKey(String name, Collection<ApiKey.Scope> scopes, @Nullable Long dailyLimit) {
    if (!name.matches("[\\w.-]{1,64}")) {
      throw new MalformedException(
          "name is '" + name + "', expected 1 to 64 letters, digits, '.', '-' or '_'");
    }
    Ranges.requirePositive("the scope count", scopes.size());
    String secret = "nrk_" + Hash.generate(new SecureRandom());
    String scopeNames =
        scopes.stream().distinct().sorted().map(Enum::name).collect(Collectors.joining(","));
    if (sql.update(
            "INSERT INTO api_keys (name, secret_hash, scopes, daily_limit) VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
            name,
            hashSecret(secret),
            scopeNames,
            dailyLimit)
        == 0) {
      throw new RequestException(
          RequestException.Code.CONFLICT, "the API key '" + name + "' exists already");
    }
    return secret;
  }

  public void revokeKey(String name) {
    if (sql.update("UPDATE api_keys SET revoked = TRUE WHERE name = ?", name) == 0) {
      throw RequestException.ofMissing("API key", name);
    }
  }

  /** Revokes the keys with {@code secretHashes}, and returns the hashes of all revoked keys. */
  public List<String> mergeRevocations(List<String> secretHashes) {
    findValidKeys(secretHashes).values().forEach(key -> revokeKey(key.name()));
    return listSecretHashes(true);
  }

  public List<String> listSecretHashes(boolean isRevoked) {
    return sql.query(
        "SELECT secret_hash FROM api_keys WHERE revoked = ?", row -> row.getString(1), isRevoked);
  }

  /** Raises each key's spending to that in {@code saved}, and returns the spending of all keys. */
  public List<Spending> mergeSpending(List<Spending> saved) {
    List<Spending> current = listSpending();
    for (Spending spending : saved) {
      if (current.stream().noneMatch(other -> other.includes(spending))) {
        sql.update(
            "UPDATE api_keys SET spent_day = ?, spent_amount = ?, restored_day = ? WHERE secret_hash = ? AND (spent_day, spent_amount) < (?, ?)",
            spending.day,
            spending.amount,
            spending.day,
            spending.secretHash,
            spending.day,
            spending.amount);
        current = listSpending();
      }
    }
    return current;
  }

  public List<LimitedKey> listLimitedKeys() {
    return sql.query(
        "SELECT secret_hash, spent_day, spent_amount, daily_limit FROM api_keys WHERE daily_limit IS NOT NULL AND NOT revoked",
        row -> new LimitedKey(row.getLong(4), readSpending(row)));
  }

  private static Spending readSpending(ResultSet row) throws SQLException {
    return new Spending(row.getString(1), row.getLong(2), row.getLong(3));
  }

  private List<Spending> listSpending() {
    return sql.query(
        "SELECT secret_hash, spent_day, spent_amount FROM api_keys WHERE spent_amount > 0 ORDER BY secret_hash",
        ApiKeys::readSpending);
  }

  /**
   * Returns true if a restore has lost requests that {@code key} made on the day of {@code now}.
   */
  public boolean hasLostRequests(ApiKey key, Instant now) {
    return sql.queryLong("SELECT restored_day FROM api_keys WHERE name = ?", key.name())
        >= toEpochDay(now);
  }

  public List<ApiKey> listKeys() {
    return sql.query("SELECT * FROM api_keys ORDER BY name", ApiKeys::readKey);
  }

  /** Returns the keys that have one of {@code secretHashes} and are not revoked, by that hash. */
  public Map<String, ApiKey> findValidKeys(List<String> secretHashes) {
    return sql
        .queryByKeys(
            "SELECT * FROM api_keys WHERE secret_hash IN (:keys) AND NOT revoked",
            row -> Map.entry(row.getString("secret_hash"), readKey(row)),
            secretHashes)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Counts {@code amount} against the limit of {@code key}, or throws. The day never moves back.
   */
  public void chargeKey(ApiKey key, long amount, Instant now) {
    long day = toEpochDay(now);
    if (key.dailyLimit() == null) {
      return;
    }
    sql.update(
        "UPDATE api_keys SET spent_day = ?, spent_amount = 0 WHERE name = ? AND spent_day < ?",
        day,
        key.name(),
        day);
    if (sql.update(
            "UPDATE api_keys SET spent_amount = spent_amount + ? WHERE name = ? AND daily_limit - spent_amount >= ?",
            amount,
            key.name(),
            amount)
        == 0) {
      throw new RequestException(
          RequestException.Code.DAILY_LIMIT_EXCEEDED,
          "amount %d would take the API key '%s' above its daily limit of %d"
              .formatted(amount, key.name(), key.dailyLimit()));
    }
  }

  public static String hashSecret(String secret) {
    return Domain.hashEncoded(secret.getBytes(StandardCharsets.UTF_8)).toString();
  }

  public static long toEpochDay(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC).toEpochDay();
  }

  private static ApiKey readKey(ResultSet row) throws SQLException {
    return new ApiKey(
        row.getString("name"),
        Stream.of(row.getString("scopes").split(",")).map(ApiKey.Scope::valueOf).toList(),
        Sql.readNullableLong(row, "daily_limit"),
        row.getBoolean("revoked"));
  }
}
