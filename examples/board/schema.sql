create table boards (topic text primary key, seq bigint not null, cards jsonb not null);
create table outbox (topic text, seq bigint, data json not null, primary key (topic, seq));

insert into boards values ('lisbon/example/board', 0, '{"Design": "todo", "Build": "todo", "Ship": "todo"}');
