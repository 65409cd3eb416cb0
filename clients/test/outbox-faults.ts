// What people do to a database that would leave a page wrong.

const add = (card: string) => `cards = cards || '{"${card}": "done"}'`;
const edit = (topic: string, card: string, txid: string) => `
  with board as (update boards set seq = seq + 1, ${add(card)} where topic = '${topic}' returning *)
  insert into outbox select topic, seq, '{"card": "${card}", "column": "done"}', ${txid} from board
  on conflict do nothing`;

/** Changes to a board that come with no event for it. Any that writes a card writes this one. */
export const UNANNOUNCED: Record<string, (topic: string, card: string) => string> = {
  'an update by hand': (topic, card) => `update boards set ${add(card)} where topic = '${topic}'`,
  'an edit that forgets its row': (topic, card) =>
    `update boards set seq = seq + 1, ${add(card)} where topic = '${topic}'`,
  'a number taken back': (topic, card) =>
    `update boards set seq = 0, ${add(card)} where topic = '${topic}'`,
  'a delete': (topic) => `delete from boards where topic = '${topic}'`,
  'a board put back from a copy': (topic, card) => `
    delete from boards where topic = '${topic}';
    insert into boards values ('${topic}', 1, '{"${card}": "done"}')`,
  'another topic': (topic, card) =>
    `update boards set topic = topic || '/${card}' where topic = '${topic}'`,
  'a change beside an edit': (topic, card) => `
    update boards set ${add(`${card}, unsaid`)} where topic = '${topic}';
    ${edit(topic, card, 'txid_current()')}`,
  "an edit with an old transaction's txid": (topic, card) => edit(topic, card, '42'),
  'a script that skips triggers': (topic, card) => `
    set local session_replication_role = replica;
    update boards set ${add(card)} where topic = '${topic}'`,
  'a bulk load with the triggers off': (topic, card) => `
    alter table boards disable trigger user;
    update boards set ${add(card)} where topic = '${topic}';
    alter table boards enable trigger user`,
  'a reset as an ORM spells it': (topic, card) => `
    with board as (update boards set seq = seq + 1, ${add(card)} where topic = '${topic}' returning *)
    insert into outbox select topic, seq, '{"lantern":"reset"}' from board on conflict do nothing`,
  'rows deleted unsent': (topic, card) => `
    update boards set ${add(card)} where topic = '${topic}';
    set constraints all immediate; delete from outbox`,
  'a truncated outbox': (topic, card) => `
    update boards set ${add(card)} where topic = '${topic}';
    set constraints all immediate; truncate outbox`,
  'a swapped column': (_, card) => `
    alter table boards add next jsonb not null default '{"${card}": "done"}';
    alter table boards drop cards; alter table boards rename next to cards`,
  'truncated boards': () => 'truncate boards',
};

/** While one of these lasts, the role `relay` cannot know of every change. */
export const BLINDNESS = {
  'row-level security': {
    cause: 'alter table outbox enable row level security, force row level security',
    mend: 'alter table outbox disable row level security',
    named: /row-level security/,
  },
  'lost rights': {
    cause: 'alter table outbox owner to app',
    mend: 'alter table outbox owner to relay',
    named: /permission denied for table outbox/,
  },
  'a disabled trigger': {
    cause: 'alter table boards disable trigger user',
    mend: 'alter table boards enable trigger user',
    named: /boards needs the trigger board_/,
  },
};
