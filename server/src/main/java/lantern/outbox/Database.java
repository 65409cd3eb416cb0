package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import lantern.config.ConfigException;

/** A few connections to PostgreSQL. One that fails is dropped, and the next use opens another. */
public final class Database {
  private static final int MAX_CONNECTIONS = 4;
  private static final Pattern LIBPQ_URL =
      Pattern.compile("postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?(.*)");

  /**
   * The relay gives up a lock before PostgreSQL would pick a deadlock's victim, which might be the
   * application, and a frozen relay soon loses the locks that it holds. An outbox is mostly empty,
   * so its statistics would have the planner scan a backlog once for each row.
   */
  private static final String SESSION =
      """
      set lock_timeout = '500ms'; set idle_in_transaction_session_timeout = '5s';
      set statement_timeout = '20s'; set enable_seqscan = off; set jit = off""";

  interface Work<T> {
    T in(Tables tables) throws SQLException;
  }

  private final String url;
  private final Properties settings = new Properties();
  private final Semaphore turns = new Semaphore(MAX_CONNECTIONS, true);
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  /**
   * @param address a {@code postgres://} URL as psql takes it, or a JDBC one
   */
  public Database(String address) {
    settings.setProperty("ApplicationName", "lantern outbox");
    settings.setProperty("targetServerType", "primary");
    settings.setProperty("socketTimeout", "30");
    var libpq = LIBPQ_URL.matcher(address);
    if (libpq.matches()) {
      if (libpq.group(1) != null) settings.setProperty("user", decode(libpq.group(1)));
      if (libpq.group(2) != null) settings.setProperty("password", decode(libpq.group(2)));
    }
    url = libpq.matches() ? "jdbc:postgresql://" + libpq.group(3) : address;
    try {
      DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw badAddress();
    }
  }

  <T> T transaction(Work<T> work) throws SQLException {
    turns.acquireUninterruptibly();
    try {
      var connection = idle.poll();
      if (connection == null) connection = connect();
      try {
        T result = work.in(new Tables(connection));
        connection.commit();
        idle.add(connection);
        return result;
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  private Connection connect() throws SQLException {
    var connection = DriverManager.getConnection(url, settings);
    try (var statement = connection.createStatement()) {
      statement.execute(SESSION);
    }
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);
    return connection;
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw badAddress();
    }
  }

  /** It does not quote the address, which may hold a password. */
  private static ConfigException badAddress() {
    return new ConfigException("--database: expected postgres://USER:PASSWORD@HOST:PORT/NAME");
  }
}
