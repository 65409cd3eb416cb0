package lantern.outbox;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs statements within one transaction. */
record Sql(Connection connection) {
  interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  void execute(String sql, @Nullable Object... values) throws SQLException {
    try (var statement = prepare(sql, values)) {
      statement.execute();
    }
  }

  boolean holds(String condition, Object... values) throws SQLException {
    return !texts("select 1 where " + condition, values).isEmpty();
  }

  /** Fails as for a missing table or right, if the query finds any mistakes to name. */
  void refuseAny(String mistakes, @Nullable Object... values) throws SQLException {
    var found = texts(mistakes, values);
    if (!found.isEmpty()) throw new SQLException(String.join("; ", found), "42000");
  }

  List<String> texts(String sql, @Nullable Object... values) throws SQLException {
    return query(sql, row -> row.getString(1), values);
  }

  <T> List<T> query(String sql, Reader<T> reader, @Nullable Object... values) throws SQLException {
    try (var statement = prepare(sql, values)) {
      var results = new ArrayList<T>();
      for (var row = statement.executeQuery(); row.next(); ) results.add(reader.read(row));
      return results;
    }
  }

  PreparedStatement prepare(String sql, @Nullable Object... values) throws SQLException {
    var statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
    return statement;
  }

  static <T> Object textArray(Collection<T> items, Function<T, String> text) {
    return items.stream().map(text).toArray(String[]::new);
  }

  static <T> Object numberArray(Collection<T> items, ToLongFunction<T> number) {
    return items.stream().mapToLong(number).toArray();
  }
}
