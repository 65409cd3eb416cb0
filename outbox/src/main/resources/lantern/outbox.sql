-- Adds whichever of the outbox relay's parts are missing. A relay runs this every second.
do $set_up$ declare
  missing record; mending text; refusal text; for_owner text; own text := current_schema() || '_lantern';
  -- The functions whose search path does not lead to this outbox's tables.
  misled text[] := nullif(current_setting('lantern.misled', true), '');
begin
  -- Every edit queues behind a lock that this waits for.
  set local lock_timeout = '50ms';

  if to_regclass('lantern_generations') is null then
    create table lantern_generations (
      home text primary key, topic text not null, generation bigint not null,
      identity text not null, stamp text not null, run text not null,
      beat bigint not null, key text, written_at timestamptz not null, stored_at timestamptz);
    -- A crash, a failover and a base backup empty an unlogged table. A clean shutdown keeps it.
    drop table if exists lantern_incarnation;
    create unlogged table lantern_incarnation (id text not null);
    grant select on lantern_generations, lantern_incarnation to public;
    -- In a schema of their own, a migration tool leaves them alone, and no API exposes them.
    if has_database_privilege(current_database(), 'create') then
      execute format('create schema if not exists %1$I; grant usage on schema %1$I to public;
        alter table lantern_generations set schema %1$I;
        alter table lantern_incarnation set schema %1$I', own);
    end if;
  end if;
  insert into lantern_incarnation select md5(random()::text || clock_timestamp())
  where not exists (select from lantern_incarnation);

  if not exists (
    select from pg_attribute where attrelid = 'outbox'::regclass and attname = 'txid' and atthasdef
  ) then
    alter table outbox add if not exists txid bigint, alter txid set default txid_current();
    create index if not exists outbox_txid_idx on outbox (txid);
  end if;
  -- The usual name may be another table's, or a dump that is being restored may be about to use it.
  if not exists (
    select from pg_index join pg_attribute on attrelid = indrelid and attnum = indkey[0]
    where indrelid = 'outbox'::regclass and attname = 'txid'
  ) then
    execute format('create index %I on outbox (txid)', 'outbox_txid_' || txid_current());
  end if;

  -- These run with their owner's rights, so each first checks which table fired it: any login can
  -- make a table, and put a trigger on it. Each operator in them has exactly the types of a built-in
  -- one, since another login's that fitted better would be chosen. Functions that lack either are
  -- replaced. docs/outbox.md prints the first two, for a relay that does not own `boards`. If their
  -- owner loses its rights, edits go on, and a new generation stands for the changes that went unseen.
  -- No poll would find an event with an older transaction's `txid`, so that counts as none.
  -- A row far below 0 holds a number that its board has left, which its reset must pass. That
  -- reset replaces the board's waiting rows, so they go at once, as the relay's would, and free their
  -- numbers. If they cannot, as when a relay took one during a repeatable read, the commit goes on.
  -- A topic is looked up through a variable, which drops the collation that `boards` may have.
  for missing in select * from (values
    ('board_deleted', 'boards', 'set enable_seqscan = off', $$ begin
      if not exists (with recursive up (id) as (
        select tg_relid union select inhparent from pg_inherits join up on inhrelid = id)
        select from up where id = 'boards'::regclass::oid) then return null; end if;
      insert into outbox (topic, seq, data)
      select old.topic, -1000000000000000000 - greatest(old.seq, 0), '{"lantern": "reset"}'
      where old.topic is not null on conflict do nothing;
      declare flag text := pg_catalog.current_setting('lantern.relay', true); lantern_old text := old.topic::text; begin
        perform pg_catalog.set_config('lantern.relay', 'on', true);
        delete from outbox where topic::text = lantern_old and seq = any (array(
          select seq from outbox where topic::text = lantern_old and seq between 1 and old.seq for update skip locked));
        perform pg_catalog.set_config('lantern.relay', flag, true);
      exception when others then null; end;
      return null;
    exception when insufficient_privilege then delete from lantern_incarnation; return null;
    end $$),
    ('board_changed', 'boards', 'set enable_seqscan = off', $$ declare lantern_new text; begin
      if not exists (with recursive up (id) as (
        select tg_relid union select inhparent from pg_inherits join up on inhrelid = id)
        select from up where id = 'boards'::regclass::oid) then return null; end if;
      lantern_new := new.topic::text;
      if (old.topic::text = new.topic::text
          or old.topic is null and exists (select from outbox where topic::text = lantern_new and seq = 1))
        and new.seq > greatest(old.seq, 0)
        and exists (select from (select null::bigint txid) if_dropped where exists (
          select from outbox where topic::text = lantern_new and seq = new.seq
            and (txid = 0 or txid >= txid_current()) is not false)) then return null; end if;
      insert into outbox (topic, seq, data)
      select topic, seq, '{"lantern": "reset"}' from (values (new.topic, -txid_current()),
        (case when old.topic::text <> new.topic::text or old.seq > new.seq or new.topic is null then old.topic end,
          -1000000000000000000 - greatest(old.seq, 0))) touched (topic, seq)
      where topic is not null on conflict do nothing;
      if old.topic::text = new.topic::text and old.seq <= new.seq then return null; end if;
      declare flag text := pg_catalog.current_setting('lantern.relay', true); lantern_old text := old.topic::text; begin
        perform pg_catalog.set_config('lantern.relay', 'on', true);
        delete from outbox where topic::text = lantern_old and seq = any (array(
          select seq from outbox where topic::text = lantern_old and seq between 1 and old.seq for update skip locked));
        perform pg_catalog.set_config('lantern.relay', flag, true);
      exception when others then null; end;
      return null;
    exception when insufficient_privilege then delete from lantern_incarnation; return null;
    end $$),
    ('lantern_purged', 'outbox', '', $$ begin
      if not exists (with recursive up (id) as (
        select tg_relid union select inhparent from pg_inherits join up on inhrelid = id)
        select from up where id = 'outbox'::regclass::oid) then return null; end if;
      -- A backup may lack the table. A new one starts a generation, which must come after this commit.
      if pg_catalog.to_regclass('lantern_incarnation') is null then
        perform pg_catalog.pg_advisory_xact_lock_shared(pg_catalog.hashtext('lantern_outbox'));
      end if;
      begin
        update lantern_incarnation set id = txid_current() where id <> txid_current()::text;
      exception when undefined_table then null;
      end;
      return null;
    end $$)) wanted (name, watched, settings, body)
    left join pg_proc on pg_proc.oid = to_regproc(name)
    where prosrc is null or prosrc !~ '::regclass::oid' or name = any (misled)
  loop
    -- The table's owner needs the function for the triggers of new partitions.
    mending := format($$
      create or replace function %1$s.%2$I() returns trigger language plpgsql %3$s
      security definer set search_path = %4$s as $body$%5$s$body$;
      revoke execute on function %1$s.%2$I from public;
      grant execute on function %1$s.%2$I to %6$s;$$,
      coalesce(missing.pronamespace::regnamespace::text, quote_ident(current_schema())),
      missing.name, missing.settings,
      -- Its own schema goes first, where no other login can put a table in the way.
      quote_ident(own) || ', ' || coalesce(
        (select substring(setting from '^search_path=(.*)') from unnest(missing.proconfig) setting
         where setting ~ '^search_path=' and (missing.name = any (misled)) is not true),
        (select string_agg(quote_ident(schema), ', ') || ', pg_temp' from unnest(current_schemas(false)) schema)),
      missing.body, (select relowner::regrole from pg_class where oid = missing.watched::regclass));
    begin
      execute mending;
    exception when insufficient_privilege then
      refusal := sqlerrm;
      for_owner := concat(for_owner, mending);
    end;
  end loop;
  if for_owner is not null then
    raise insufficient_privilege using message = format(
      'its trigger functions are missing, made for another schema, or open to every login (%s). Have their owner run: %s', refusal, for_owner);
  end if;

  if to_regproc('lantern_tables') is null then
    -- Relays that check less cannot write such a stamp, so they stop.
    alter table lantern_generations add check (stamp not like '% %') not valid;
  end if;

  -- Functions that watch no columns, or name no board, are replaced. Every relay calls these, so all agree on versions.
  if not exists (select from pg_proc where oid = to_regproc('lantern_tables') and prosrc ~ 'typrelid')
    or not exists (
      select from pg_proc where oid = to_regprocedure('lantern_generation(text, regtype)') and prosrc ~ '''board''')
  then
    -- Each table and partition, with each trigger that it needs. The version is null unless that
    -- always fires. It changes if the table is replaced or emptied, the trigger was ever off or its
    -- function is altered, a column of `boards` or a part or value of any type in it comes,
    -- goes or is renamed, or a partition starts to be detached. A file's path names its database,
    -- so a copy made from a template has other versions.
    create or replace function lantern_tables(out part oid, out watcher text, out events text, out version text)
    returns setof record language plpgsql stable as $$ begin return query
      with recursive needs (id, name, clause, type_bits, shape) as (values
          (to_regclass('boards')::oid, 'board_deleted', 'delete', 9, ''),
          (to_regclass('boards'), 'board_changed', 'insert or update', 21, (
            with recursive held (type) as (
              select reltype from pg_class where oid = to_regclass('boards')
              union select unnest((
                select array[typelem, typbasetype, (select rngsubtype from pg_range where rngtypid = type)]
                  || array(select atttypid from pg_attribute where attrelid = typrelid and attnum > 0)
                from pg_type where oid = type)) from held)
            select array_agg((type,
              array(select (attnum, attname, atttypid) from pg_attribute
                where attrelid = (select typrelid from pg_type where oid = type) and attnum > 0 and not attisdropped
                order by attnum),
              array(select enumlabel from pg_enum where enumtypid = type order by enumsortorder))
              order by type)::text collate "default" from held)),
          (to_regclass('outbox'), 'lantern_purged', 'delete', 9, '')
        union all select inhrelid, name, clause, type_bits, pg_inherits.xmin::text
        from pg_inherits join needs on inhparent = id)
      select id, name, clause, (
        select concat(id, '.', pg_relation_filepath(id), '.', shape, '.',
          (select xmin from pg_proc where oid = to_regproc(name)), '.') || min(xmin::text) from pg_trigger
        where tgrelid = id and tgfoid = to_regproc(name) and tgtype & type_bits = type_bits and tgenabled = 'A')
      from needs;
    end $$;

    -- What a snapshot carries. It has a run only if heartbeats speak for the tables that it read,
    -- as they are now. A standby cannot tell who its primary is, but only that heartbeats reach it.
    -- Nor can it tell their age, as its clock is not the one that dated them. If they look old by
    -- that clock, it leaves the page to judge by their numbers.
    create or replace function lantern_generation(board text, source regtype) returns text
    language plpgsql stable set search_path from current as $$ begin return (
      select json_build_object('board', board, 'topic', topic, 'number', generation, 'beat', beat,
        'run', case when watched and (age < 12000 or not pg_is_in_recovery()) then run end,
        'runIfRecent', case when watched and pg_is_in_recovery() then run end,
        'ageMs', case when watched and age >= 0 and not pg_is_in_recovery() then age end)
      from lantern_generations,
        round(1000 * extract(epoch from greatest(statement_timestamp(),
          case when pg_is_in_recovery() then pg_last_xact_replay_timestamp() end) - stored_at)) age,
        lateral (select source = to_regtype('boards')
          and split_part(identity, ' ', 2) =
            (select md5(array_agg(version order by part, watcher)::text) from lantern_tables())
          and (pg_is_in_recovery() or stamp = extract(epoch from pg_postmaster_start_time())::text)
          offset 0) is_ (watched)
      where home = split_part(board, '/', 1));
    end $$;
    create or replace function lantern_generation(board text) returns text language sql stable
    as $$ select lantern_generation(board, to_regtype('boards')) $$;
  end if;

  -- The backend says with this that it still uses this database. It runs with its owner's rights, so
  -- it names its tables in full, and serves only those who may edit boards. Its row matches no home:
  -- a table of its own would stand in the way of restoring an earlier dump. No call waits for another:
  -- each takes the first row that no open transaction holds, and that has not changed since its snapshot.
  -- Once the relays have left, as after a failover, a call that follows a recorded one fails. A pool then
  -- drops the connection that its pulse has kept alive. The calls in between still keep the pulse going.
  -- Only a call that is its whole transaction fails, so no edit is rolled back with it.
  declare body text := format($$ begin
      if not has_any_column_privilege(
          coalesce(nullif(current_setting('role'), 'none'), session_user)::name, %1$L::text, 'update') then
        raise insufficient_privilege using message = 'lantern_pulse is for roles that may update boards';
      end if;
      if current_query() = 'select lantern_pulse()' and statement_timestamp() = transaction_timestamp()
        and (select max(written_at) filter (where strpos(home, '/') = 0) < clock_timestamp() - interval '12 s'
          and max(written_at) filter (where starts_with(home, '/pulse')) > clock_timestamp() - interval '4 s' from %2$s) then
        raise 'no outbox relay has written a heartbeat here for 12 s. If the database has moved, connect again';
      end if;
      for slot in 0..99 loop
        continue when not pg_try_advisory_xact_lock(hashtext(%2$L), slot);
        begin
          insert into %2$s as saved (home, topic, generation, identity, stamp, run, beat, written_at)
          values (concat('/pulse', nullif(slot, 0)), '', 0, '', '', '', 0, clock_timestamp())
          on conflict (home) do update set written_at = excluded.written_at
          where abs(extract(epoch from excluded.written_at - saved.written_at)) > 0.5;
          return;
        exception when serialization_failure then null; end;
      end loop;
    end $$,
    (select format('%s.boards', relnamespace::regnamespace) from pg_class where oid = 'boards'::regclass),
    (select format('%s.lantern_generations', relnamespace::regnamespace)
     from pg_class where oid = 'lantern_generations'::regclass));
  begin
    if not exists (select from pg_proc where oid = to_regproc('lantern_pulse') and prosrc = body) then
      execute format($$create or replace function %1$s.lantern_pulse() returns void language plpgsql
        security definer set search_path = pg_catalog, pg_temp as %2$L;
        grant execute on function %1$s.lantern_pulse to public$$,
        (select pronamespace::regnamespace from pg_proc where oid = to_regproc('lantern_tables')), body);
    end if;
    -- A restore may bring the function of one relay's role, and leave its table for another to make.
    for missing in select proowner::regrole as owner from pg_proc
      where oid = to_regproc('lantern_pulse') and not has_table_privilege(proowner, 'lantern_generations', 'insert')
        and has_any_column_privilege(proowner, 'boards', 'update')
    loop
      execute format('grant insert, update on lantern_generations to %s', missing.owner);
    end loop;
  end;

  for missing in select * from lantern_tables() where version is null loop
    declare found_trigger pg_trigger := (
      select t from pg_trigger t where tgrelid = missing.part and tgfoid = to_regproc(missing.watcher) limit 1);
      -- A dump that is being restored may be about to add its own, under another name.
      name text := coalesce(found_trigger.tgname, missing.watcher || '_' || missing.part);
    begin
      if found_trigger.tgname is null then
        -- One of this name would call the function of another schema's outbox.
        if exists (select from pg_trigger where tgrelid = missing.part and tgname = name) then
          execute format('drop trigger %I on %s', name, missing.part::regclass);
        end if;
        execute format('create constraint trigger %I after %s on %s %s execute function %I()',
          name, missing.events, missing.part::regclass,
          case when missing.watcher like 'board%' then 'initially deferred for each row'
            else $$for each row when (current_setting('lantern.relay', true) is distinct from 'on')$$ end,
          missing.watcher);
      end if;
      continue when found_trigger.tgenabled in ('D', 'A');
      execute format('alter table %s enable always trigger %I', missing.part::regclass, name);
    exception when insufficient_privilege then null; -- The relay then names the missing trigger.
    end;
  end loop;
end $set_up$
