package lantern.outbox;

import java.sql.SQLException;

/** What the relay needs in the database. It adds its own parts whenever they are missing. */
final class Schema {
  /** A dump's keys are restored last and dropped first. Between those, the relay keeps out. */
  private static final String WHOLE =
      """
      not exists (
        select from unnest(array['boards', 'outbox', to_regclass('lantern_generations')]::regclass[]) t
        where t is not null and not exists (select from pg_index where indrelid = t and indisunique))""";

  /** Restoring a dump makes new tables, or empties the old. */
  private static final String BOARDS = "'boards'::regclass::oid, pg_relation_filenode('boards')";

  /** A crash, a failover and a base backup empty an unlogged table. A clean shutdown keeps it. */
  private static final String IDENTITY =
      "concat_ws(' ', system_identifier, oid, %s, (select max(id) from lantern_incarnation))"
          .formatted(BOARDS);

  private static final String STAMP =
      "concat_ws(' ', extract(epoch from pg_postmaster_start_time()), %s)".formatted(BOARDS);

  private static final String INCARNATION =
      """
      select %s, %s from pg_control_system(), pg_database
      where datname = current_database() and exists (select from lantern_incarnation) and %s"""
          .formatted(IDENTITY, STAMP, WHOLE);

  private static final String GENERATIONS =
      """
      create table lantern_generations (
        home text primary key, topic text not null, generation bigint not null,
        identity text not null, stamp text not null, run text not null,
        beat bigint not null, key text, written_at timestamptz not null, stored_at timestamptz);
      grant select on lantern_generations to public""";

  /**
   * What a snapshot carries; the client's heartbeat.ts reads it. Heartbeats from before a restart
   * or a restore say nothing for the data since. A standby has a start time of its own.
   */
  private static final String FUNCTION =
      """
      create function lantern_generation(board text) returns text language sql stable as $$
        select json_build_object('topic', topic, 'number', generation, 'run', run, 'beat', beat,
          'ageMs', case when pg_is_in_recovery() or stamp = %s
            then round(1000 * extract(epoch from statement_timestamp() - stored_at)) end)::text
        from lantern_generations where home = split_part(board, '/', 1) $$"""
          .formatted(STAMP);

  /**
   * One life of the database.
   *
   * @param identity differs from any earlier one if the data may have gone back
   * @param stamp differs after any restart or restore, and any user can read it
   */
  record Incarnation(String identity, String stamp) {}

  private Schema() {}

  /** Fails if the application's tables are missing, or closed to this user. */
  static void check(Sql sql) throws SQLException {
    sql.execute("update boards set seq = seq where false and topic = ''");
    sql.execute(
        "insert into outbox (topic, seq, data) select topic, seq, data from outbox limit 0");
    sql.execute("delete from outbox where false");
    sql.execute("select from outbox where false for update");
  }

  static Incarnation incarnation(Sql sql) throws SQLException {
    return sql
        .query(INCARNATION, row -> new Incarnation(row.getString(1), row.getString(2)))
        .stream()
        .findFirst()
        .orElseThrow(
            () -> new SQLException("the database is not ready after a restart or a restore"));
  }

  static void addOwnTables(Sql sql) throws SQLException {
    lockWhole(sql);
    // With "if not exists", a user who may not create tables would be refused even so.
    if (sql.holds("to_regclass('lantern_generations') is null")) sql.execute(GENERATIONS);
    if (sql.holds("to_regprocedure('lantern_generation(text)') is null")) sql.execute(FUNCTION);
    if (sql.holds("to_regclass('lantern_incarnation') is null")) {
      sql.execute("create unlogged table lantern_incarnation (id text not null)");
    }
    sql.execute(
        """
        insert into lantern_incarnation select md5(random()::text || clock_timestamp())
        where not exists (select from lantern_incarnation)""");
  }

  static boolean hasTxid(Sql sql) throws SQLException {
    return sql.holds(
        "exists (select from pg_attribute where attrelid = 'outbox'::regclass and attname = 'txid')");
  }

  /** Every edit queues behind this lock, so it waits only a moment. No row is rewritten. */
  static void addTxid(Sql sql) throws SQLException {
    lockWhole(sql);
    if (hasTxid(sql)) return;
    sql.execute(
        """
        set local lock_timeout = '50ms';
        alter table outbox add txid bigint;
        alter table outbox alter txid set default txid_current();
        create index on outbox (txid)""");
  }

  private static void lockWhole(Sql sql) throws SQLException {
    sql.execute("select pg_advisory_xact_lock(hashtext('lantern_outbox'))");
    if (!sql.holds(WHOLE)) throw new SQLException("boards or outbox has no primary key yet");
  }
}
