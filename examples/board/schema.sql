create table boards (topic text primary key, seq bigint not null, cards jsonb not null);
create table outbox (topic text, seq bigint, data json not null, primary key (topic, seq));

insert into boards values ('lisbon/example/board', 0, '{"Design": "todo", "Build": "todo", "Ship": "todo"}');

-- The page computes the same checksum from the board that it shows.
create function board_checksum(board jsonb) returns text language plpgsql stable strict
set jit = off as $$ begin return (
  with recursive part (path, key, value) as (
    select '{}'::bytea[], '', board
    union all select path || child.place, child.key, child.value from part, lateral (
      select convert_to(key, 'UTF8'), key, value
      from jsonb_each(case jsonb_typeof(part.value) when 'object' then part.value end)
      union all select int8send(ordinality), '', value
      from jsonb_array_elements(case jsonb_typeof(part.value) when 'array' then part.value end)
        with ordinality) child (place, key, value)
    where jsonb_typeof(part.value) in ('object', 'array'))
  select md5(convert_to(string_agg(format(E'%s %s %s\n', cardinality(path), to_json(key), case
    when jsonb_typeof(value) in ('object', 'array') then jsonb_typeof(value)
    when jsonb_typeof(value) <> 'number' then value::text
    when abs(value::numeric) >= 2.0 ^ 1024 - 2.0 ^ 970 then 'null'
    when abs(value::numeric) * 2.0 ^ 1075 <= 1 then repeat('0', 16)
    else encode(float8send(value::float8), 'hex') end), '' order by path), 'UTF8')) from part);
end $$;
