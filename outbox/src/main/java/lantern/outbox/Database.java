package lantern.outbox;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A few connections to PostgreSQL. Nothing outlasts a transaction, neither a setting nor a prepared
 * statement, since a pooler may give the session to the application next.
 */
public final class Database {
  private static final int MAX_CONNECTIONS = 4;

  private static final String TOO_MANY_CONNECTIONS = "53300";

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
  private final BlockingQueue<Session> idle = new LinkedBlockingQueue<>();
  private final Set<Session> open = ConcurrentHashMap.newKeySet();

  /** The last dial was refused for lack of room, so transactions share what is open. */
  private volatile boolean isFull;

  private volatile boolean mayHaveMoved;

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
      boolean isSound = false;
      try {
        var sql = new Sql(connection);
        sql.execute(SETTINGS);
        T result = work.in(sql);
        connection.commit();
        isSound = true;
        return result;
      } catch (SQLException e) {
        // After any other failure, the connection may be dead.
        if (String.valueOf(e.getSQLState()).matches(SOUND_AFTER)) {
          connection.rollback();
          isSound = true;
        }
        throw e;
      } finally {
        if (isSound) idle.add(session);
        else close(session);
      }
    } finally {
      turns.release();
    }
  }

  /** Whether a full database keeps it from seeing where the address leads now. */
  boolean mayHaveMoved() {
    return mayHaveMoved;
  }

  /**
   * Replaces a connection. After a failover, those that are open may still reach the old primary.
   * If that has gone silent they hold every turn, so this does not wait long for one, and ends
   * them.
   */
  void redial() throws SQLException, InterruptedException {
    boolean hasTurn = turns.tryAcquire(1, TimeUnit.SECONDS);
    try {
      // A full database would not give the last one back.
      if (open.size() > 1 && idle.poll() instanceof Session oldest) close(oldest);
      var fresh = dial();
      if (hasTurn) idle.add(fresh);
      else close(fresh);
      for (var session : open) {
        if (!session.server().equals(fresh.server())) session.connection().abort(Runnable::run);
      }
      mayHaveMoved = false;
    } catch (SQLException e) {
      mayHaveMoved = TOO_MANY_CONNECTIONS.equals(e.getSQLState());
      throw e;
    } finally {
      if (hasTurn) turns.release();
    }
  }

  private Session take() throws SQLException {
    try {
      while (true) {
        boolean mustShare = isFull && !open.isEmpty();
        var session = idle.poll(mustShare ? 1 : 0, TimeUnit.SECONDS);
        if (session != null) {
          if (session.server().equals(server)) return session;
          close(session);
        } else if (!mustShare) {
          try {
            return dial();
          } catch (SQLException e) {
            if (!isFull || open.isEmpty()) throw e;
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("it was stopped", e);
    }
  }

  private Session dial() throws SQLException {
    try {
      var connection = DriverManager.getConnection(url, settings);
      var reached = new Sql(connection).texts("select pg_postmaster_start_time()").getFirst();
      connection.setAutoCommit(false);
      var session = new Session(connection, reached);
      open.add(session);
      server = reached;
      isFull = false;
      return session;
    } catch (SQLException e) {
      isFull = TOO_MANY_CONNECTIONS.equals(e.getSQLState());
      if (!isFull) server = "";
      throw e;
    }
  }

  private void close(Session session) throws SQLException {
    open.remove(session);
    session.connection().close();
  }

  static boolean isStatementTimeout(SQLException failure) {
    return "57014".equals(failure.getSQLState());
  }

  static boolean isLockTimeout(Exception failure) {
    return failure instanceof SQLException e && "55P03".equals(e.getSQLState());
  }
}
