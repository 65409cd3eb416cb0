package lantern.outbox;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * A few connections to PostgreSQL. Nothing outlasts a transaction, neither a setting nor a prepared
 * statement, since a pooler may give the session to the application next.
 */
public final class Database {
  private static final int MAX_CONNECTIONS = 4;

  /**
   * The relay gives up a lock before PostgreSQL would pick a deadlock's victim, which might be the
   * application, and a frozen relay soon loses the locks that it holds. An outbox is mostly empty,
   * so its statistics would have the planner read a whole backlog for each round, or each row.
   */
  private static final String SETTINGS =
      """
      set transaction isolation level read committed;
      set local lock_timeout = '500ms'; set local idle_in_transaction_session_timeout = '5s';
      set local statement_timeout = '20s'; set local jit = off;
      set local enable_seqscan = off; set local enable_bitmapscan = off""";

  interface Work<T> {
    T in(Sql sql) throws SQLException;
  }

  interface Change {
    void in(Sql sql) throws SQLException;
  }

  private final String url;
  private final Properties settings = new Properties();
  private final Semaphore turns = new Semaphore(MAX_CONNECTIONS, true);
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  /**
   * @param address a {@code postgres://} URL as psql takes it, or a JDBC one
   */
  public Database(String address) {
    var given = DatabaseUrl.parse(address);
    url = given.jdbc();
    settings.setProperty("ApplicationName", "lantern outbox");
    settings.setProperty("targetServerType", "primary");
    settings.setProperty("socketTimeout", "30");
    settings.setProperty("prepareThreshold", "0");
    // The driver then names the application as it logs in, and not with a SET afterwards.
    settings.setProperty("assumeMinServerVersion", "12");
    settings.putAll(given.settings());
  }

  void change(Change change) throws SQLException {
    transaction(
        sql -> {
          change.in(sql);
          return true;
        });
  }

  <T> T transaction(Work<T> work) throws SQLException {
    turns.acquireUninterruptibly();
    try {
      var connection = idle.poll();
      if (connection == null) connection = DriverManager.getConnection(url, settings);
      try {
        connection.setAutoCommit(false);
        var sql = new Sql(connection);
        sql.execute(SETTINGS);
        T result = work.in(sql);
        connection.commit();
        idle.add(connection);
        return result;
      } catch (SQLException | RuntimeException e) {
        recover(connection, e);
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  /** A connection that gave up a lock is sound. Any other may be dead, or to a former primary. */
  private void recover(Connection connection, Exception failure) throws SQLException {
    if (!isLockTimeout(failure)) {
      connection.close();
      return;
    }
    connection.rollback();
    idle.add(connection);
  }

  static boolean isLockTimeout(Exception failure) {
    return failure instanceof SQLException e && "55P03".equals(e.getSQLState());
  }
}
