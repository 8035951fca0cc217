package io.nereid.merchant.store;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements with positional parameters on one connection. A failure throws {@link
 * StoreException}.
 */
public record Sql(Connection connection) {
  /** Keeps a statement below both databases' limits on parameters. */
  private static final int MAX_ROWS_PER_STATEMENT = 1_000;

  /** Converts the current row of a result. */
  public interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private record Chunk(String text, List<@Nullable Object> parameters) {}

  /** Returns the number of changed rows. */
  public int update(String statement, @Nullable Object... parameters) {
    try (PreparedStatement prepared = connection.prepareStatement(statement)) {
      bindParameters(prepared, parameters);
      return prepared.executeUpdate();
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  public <T> List<T> query(String statement, RowReader<T> reader, @Nullable Object... parameters) {
    try (PreparedStatement prepared = connection.prepareStatement(statement)) {
      bindParameters(prepared, parameters);
      try (ResultSet rows = prepared.executeQuery()) {
        List<T> values = new ArrayList<>();
        while (rows.next()) {
          values.add(reader.readRow(rows));
        }
        return values;
      }
    } catch (SQLException e) {
      throw new StoreException(e);
    }
  }

  public <T> Optional<T> queryFirst(
      String statement, RowReader<T> reader, @Nullable Object... parameters) {
    return query(statement, reader, parameters).stream().findFirst();
  }

  public long queryLong(String statement, @Nullable Object... parameters) {
    return query(statement, row -> row.getLong(1), parameters).getFirst();
  }

  /** Like {@link #update}, with a tuple for each of {@code items} in place of {@code :rows}. */
  public <T> int updateRows(
      String statement, List<T> items, Function<T, @Nullable Object[]> toRow) {
    return expandRows(statement, items, toRow)
        .mapToInt(chunk -> update(chunk.text, chunk.parameters.toArray()))
        .sum();
  }

  /** Like {@link #updateRows}, for a statement that returns rows. */
  public <T, R> List<R> queryRows(
      String statement, List<T> items, Function<T, @Nullable Object[]> toRow, RowReader<R> reader) {
    return expandRows(statement, items, toRow)
        .flatMap(chunk -> query(chunk.text, reader, chunk.parameters.toArray()).stream())
        .toList();
  }

  /** Like {@link #query}, with the list {@code keys} in place of {@code :keys}. */
  public <T> List<T> queryByKeys(String statement, RowReader<T> reader, List<String> keys) {
    List<T> values = new ArrayList<>();
    for (List<String> chunk : splitIntoChunks(keys.stream().distinct().toList())) {
      values.addAll(
          query(
              statement.replace(":keys", repeatWithCommas("?", chunk.size())),
              reader,
              chunk.toArray()));
    }
    return values;
  }

  static @Nullable Long readNullableLong(ResultSet row, String column) throws SQLException {
    long value = row.getLong(column);
    return row.wasNull() ? null : value;
  }

  private static void bindParameters(PreparedStatement prepared, @Nullable Object[] parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      prepared.setObject(i + 1, parameters[i]);
    }
  }

  private static <T> Stream<Chunk> expandRows(
      String statement, List<T> items, Function<T, @Nullable Object[]> toRow) {
    return splitIntoChunks(items).stream()
        .map(
            chunk -> {
              List<@Nullable Object> parameters = new ArrayList<>();
              chunk.forEach(item -> Collections.addAll(parameters, toRow.apply(item)));
              String tuple = "(" + repeatWithCommas("?", parameters.size() / chunk.size()) + ")";
              return new Chunk(
                  statement.replace(":rows", repeatWithCommas(tuple, chunk.size())), parameters);
            });
  }

  private static <T> List<List<T>> splitIntoChunks(List<T> items) {
    return items.stream().gather(Gatherers.<T>windowFixed(MAX_ROWS_PER_STATEMENT)).toList();
  }

  private static String repeatWithCommas(String text, int count) {
    return String.join(",", Collections.nCopies(count, text));
  }
}
