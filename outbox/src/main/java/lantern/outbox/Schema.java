package lantern.outbox;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What must hold in the database for every change to reach the pages. */
final class Schema {
  /** A dump's keys are restored last and dropped first. Between those, the relay keeps out. */
  private static final String WHOLE =
      """
      not exists (
        select from unnest(array['boards', 'outbox', to_regclass('lantern_generations')]::regclass[]) t
        where t is not null and not exists (select from pg_index where indrelid = t and indisunique))""";

  /**
   * These fail without the right to run them, or if row-level security hides rows. They are only
   * planned, since running them would fire the application's statement triggers.
   */
  private static final String RIGHTS =
      """
      explain update boards set seq = seq where false and topic is null;
      explain insert into outbox (topic, seq, data) select topic, seq, data from outbox limit 0;
      explain delete from outbox where false; explain update outbox set seq = seq where false""";

  private static final String MISTAKES =
      """
      select format('%s.%s must be %s, not %s', attrelid::regclass, attname, types[1], atttypid::regtype)
      from pg_attribute join (values ('seq', '{bigint}'::regtype[]), ('topic', '{text,varchar}'))
        wanted (attname, types) using (attname)
      where attrelid in ('boards'::regclass, 'outbox'::regclass) and atttypid <> all (types)
      union all select 'its encoding must be UTF8, since a row may be unreadable in ' || name
      from getdatabaseencoding() name where name not in ('UTF8', 'LATIN1')
      union all select 'the foreign key ' || conname || ' would keep a deleted board out of the outbox'
      from pg_constraint where conrelid = 'outbox'::regclass and confrelid = 'boards'::regclass""";

  /** Parts are found along the search path, where a second outbox would meet those of the first. */
  private static final String OTHERS_PARTS =
      """
      select format('%1$s holds another outbox, so take %1$s off this role''s search_path', relnamespace::regnamespace)
      from pg_class where relname = 'boards' and oid <> 'boards'::regclass and relnamespace in (
        select relnamespace from pg_class
        where oid in ('outbox'::regclass, to_regclass('lantern_generations'))
        union all select pronamespace from pg_proc where oid in (to_regproc('board_deleted'),
          to_regproc('board_changed'), to_regproc('lantern_purged'), to_regproc('lantern_tables')))""";

  /** The trigger functions whose own search path leads to other tables, or to none. */
  private static final String MISLED =
      """
      select distinct proname::text from pg_proc, unnest(array['boards', 'outbox']) wanted
      where oid in (to_regproc('board_deleted'), to_regproc('board_changed'), to_regproc('lantern_purged'))
        and to_regclass(wanted) is distinct from (
          select pg_class.oid from unnest(proconfig) setting, unnest(string_to_array(
            replace(substring(setting from '^search_path=(.*)'), '"$user"', proowner::regrole::text), ', '))
            with ordinality path (name, place), pg_class
          where relname = wanted and relnamespace::regnamespace::text = path.name order by place limit 1)""";

  /**
   * New parts go into the first schema on the path, which may be one with the role's name, where no
   * backend looks. So that of {@code boards} goes first, unless the parts are already elsewhere.
   */
  private static final String BESIDE_BOARDS =
      """
      select set_config('search_path', relnamespace::regnamespace || ', ' || current_setting('search_path'), true)
      from pg_class boards where oid = 'boards'::regclass and has_schema_privilege(relnamespace, 'create')
        and relnamespace::regnamespace::text <> quote_ident(current_schema())
        and relnamespace = (select relnamespace from pg_class where oid = 'outbox'::regclass)
        and not exists (
          select from pg_proc where oid = to_regproc('lantern_tables') and pronamespace <> boards.relnamespace)""";

  private static final String MISSING_TRIGGERS =
      """
      select format('%s needs the trigger %s, enabled always', part::regclass, watcher)
      from lantern_tables() where version is null""";

  /** Relays with two names would take turns at starting generations. */
  private static final String OTHER_NAME =
      """
      select 'another relay sends heartbeats to ' || topic
        || '. The relays of a database share one --name; to change it, stop them all for 10 s'
      from lantern_generations where split_part(topic, '/', 3) <> ?::text and identity = ?
        and stored_at > clock_timestamp() - interval '10 s' limit 1""";

  private static final String INCARNATION =
      """
      select (select max(id) from lantern_incarnation) || ' ' || md5(array_agg(version order by part, watcher)::text),
        extract(epoch from pg_postmaster_start_time())
      from lantern_tables() having exists (select from lantern_incarnation) and\s"""
          + WHOLE;

  /**
   * One life of the database.
   *
   * @param identity differs from any earlier one if the data may have gone back, or changed unseen
   * @param stamp differs after any restart, and on any other server
   */
  record Incarnation(String identity, String stamp) {}

  private Schema() {}

  /** Runs {@code outbox.sql}, which adds whatever is missing of the relay's own parts. */
  static Incarnation setUp(Sql sql, String script, @Nullable String name) throws SQLException {
    sql.execute("select pg_advisory_xact_lock(hashtext('lantern_outbox'))");
    checkTables(sql);
    if (!sql.holds(WHOLE)) throw new SQLException("boards or outbox has no primary key yet");
    sql.execute("select set_config('lantern.misled', array(%s)::text, true)".formatted(MISLED));
    sql.execute(BESIDE_BOARDS);
    sql.execute(script);
    return prove(sql, name);
  }

  /** Fails, with the cause, unless this user sees every row, and every change must leave one. */
  static Incarnation prove(Sql sql, @Nullable String name) throws SQLException {
    checkTables(sql);
    sql.refuseAny(MISSING_TRIGGERS);
    sql.refuseAny(
        "select proname || ' looks for its tables in another schema' from (%s) misled"
            .formatted(MISLED));
    var now = incarnation(sql);
    sql.refuseAny(OTHER_NAME, name, now.identity());
    return now;
  }

  static Incarnation incarnation(Sql sql) throws SQLException {
    var found = sql.query(INCARNATION, row -> new Incarnation(row.getString(1), row.getString(2)));
    if (found.isEmpty()) throw new SQLException("it is not ready after a restart or a restore");
    return found.getFirst();
  }

  private static void checkTables(Sql sql) throws SQLException {
    sql.execute(RIGHTS);
    sql.refuseAny(MISTAKES);
    sql.refuseAny(OTHERS_PARTS);
  }
}
