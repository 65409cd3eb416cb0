package lantern.outbox;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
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

  static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * PostgreSQL's codes for a lock that was given up, and for what a constraint or trigger refused.
   */
  private static final String SOUND_AFTER = "55P03|(23|P0)...";

  /**
   * A function or operator on the search path that fits a query better than the built-in one would
   * run with the relay's rights. So this comes before any other query, and calls only built-ins.
   */
  private static final String NO_STRANGERS =
      """
      do $$ declare open name; stranger name; begin
        select schema into open from pg_catalog.unnest(pg_catalog.current_schemas(false)) schema
        where pg_catalog.has_schema_privilege('public', schema::text, 'create');
        if open is null then return; end if;
        select rolname into stranger from pg_roles
        where rolcanlogin and not pg_catalog.pg_has_role(oid, current_user, 'member')
          and pg_catalog.has_database_privilege(oid, pg_catalog.current_database()::text, 'connect')
          and not pg_catalog.has_any_column_privilege(oid, pg_catalog.to_regclass('boards')::oid, 'update');
        if stranger is null then return; end if;
        raise insufficient_privilege using message = pg_catalog.format(
          'the login %I could make the relay run its code. Run: revoke create on schema %I from public',
          stranger, open);
      end $$""";

  /**
   * The relay gives up a lock before PostgreSQL would pick a deadlock's victim, which might be the
   * application, and a frozen relay soon loses the locks that it holds. An outbox is mostly empty,
   * so its statistics would have the planner read a whole backlog for each round, or each row. With
   * row security off, a query fails if a policy would hide rows from it. A schema that is made
   * later may come first on the path, so the relay's tables are also looked for by that of {@code
   * boards}.
   */
  private static final String SETTINGS =
      """
      set transaction isolation level read committed; %s;
      set local lock_timeout = '500ms'; set local idle_in_transaction_session_timeout = '5s';
      set local statement_timeout = %s; set local jit = off;
      set local enable_seqscan = off; set local enable_bitmapscan = off;
      set local row_security = off; set local lantern.relay = 'on';
      select set_config('search_path', concat_ws(', ', nullif(current_setting('search_path'), '""'),
        (select quote_ident(nspname || '_lantern') from pg_namespace where nspname <> current_schema()
          and oid = (select relnamespace from pg_class where oid = to_regclass('boards'))),
        quote_ident(current_schema() || '_lantern'), 'pg_temp'), true)"""
          .formatted(NO_STRANGERS, STATEMENT_TIMEOUT.toMillis());

  interface Work<T> {
    T in(Sql sql) throws SQLException;
  }

  interface Change {
    void in(Sql sql) throws SQLException;
  }

  private record Session(Connection connection, String server) {}

  private final String url;
  private final Properties settings = new Properties();
  private final Semaphore turns = new Semaphore(MAX_CONNECTIONS, true);
  private final Queue<Session> idle = new ConcurrentLinkedQueue<>();

  /** The start time of the server that the address last led to. No other server is used. */
  private volatile String server = "";

  /**
   * @param address a {@code postgres://} URL as psql takes it, or a JDBC one
   */
  public Database(String address) {
    var given = DatabaseUrl.parse(address, System.getenv());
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

  /** As {@link #change}, with another limit on the time that each statement takes. */
  void changeWithin(Duration limit, Change change) throws SQLException {
    change(
        sql -> {
          var connection = sql.connection();
          int usualMillis = connection.getNetworkTimeout();
          sql.execute("set local statement_timeout = " + limit.toMillis());
          connection.setNetworkTimeout(Runnable::run, usualMillis + (int) limit.toMillis());
          try {
            change.in(sql);
          } finally {
            if (!connection.isClosed()) connection.setNetworkTimeout(Runnable::run, usualMillis);
          }
        });
  }

  <T> T transaction(Work<T> work) throws SQLException {
    turns.acquireUninterruptibly();
    try {
      var session = take();
      var connection = session.connection();
      try {
        var sql = new Sql(connection);
        sql.execute(SETTINGS);
        T result = work.in(sql);
        connection.commit();
        idle.add(session);
        return result;
      } catch (SQLException | RuntimeException e) {
        // After any other failure, the connection may be dead.
        if (e instanceof SQLException s && String.valueOf(s.getSQLState()).matches(SOUND_AFTER)) {
          connection.rollback();
          idle.add(session);
        } else connection.close();
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  /**
   * Replaces a connection. After a failover, those that are open may still reach the old primary.
   */
  void redial() throws SQLException {
    turns.acquireUninterruptibly();
    try {
      take().connection().close();
      idle.add(dial());
    } finally {
      turns.release();
    }
  }

  private Session take() throws SQLException {
    for (Session session; (session = idle.poll()) != null; session.connection().close()) {
      if (session.server().equals(server)) return session;
    }
    return dial();
  }

  private Session dial() throws SQLException {
    var reached = "";
    try {
      var connection = DriverManager.getConnection(url, settings);
      reached = new Sql(connection).texts("select pg_postmaster_start_time()").getFirst();
      connection.setAutoCommit(false);
      return new Session(connection, reached);
    } finally {
      server = reached;
    }
  }

  static boolean isStatementTimeout(SQLException failure) {
    return "57014".equals(failure.getSQLState());
  }

  static boolean isLockTimeout(Exception failure) {
    return failure instanceof SQLException e && "55P03".equals(e.getSQLState());
  }
}
