// The connections of a user, or of a topic's viewers.

import { h, table } from './dom.js';
import { endingOf, isCutShort, RESETS, seqOf } from './explain.js';
import { duration, moment, plural } from './format.js';

/** @import { Connection, ConnectionsView, Followed, Notice, Unanswered } from './api.js' */
/** @typedef {(change: Record<string, string>) => string} LinkTo */

/** @type {(title: string, view: ConnectionsView, linkTo: LinkTo) => Element} */
export function connectionsPanel(title, view, linkTo) {
  const all = [...view.connections, ...view.ended];
  const counts = `${view.connection_count} open, ${view.ended_count} ended lately`;
  return h(
    'section',
    { 'aria-label': 'Connections' },
    h('h2', {}, title, h('small', {}, counts)),
    unansweredNote(view.unanswered),
    all.length === 0 &&
      h('p', { class: 'faint' }, 'None is on record. A user is the sub of a token, spelt exactly.'),
    view.forgotten_until &&
      h(
        'p',
        { class: 'faint' },
        `Connections that ended by ${moment(view.forgotten_until)} may not be on record.`,
      ),
    isCutShort(view) &&
      h(
        'p',
        { class: 'faint' },
        'These are the open ones that may be furthest behind, and the last to end.',
      ),
    all.map((connection) => card(connection, linkTo)),
  );
}

/** @param {Unanswered[]} unanswered */
export const unansweredNote = (unanswered) =>
  unanswered.length > 0 &&
  h(
    'details',
    { class: 'gap warn' },
    h('summary', {}, `This lacks the answer of ${unanswered.length} of the processes`),
    unanswered.map(({ process, error }) => h('p', {}, h('b', {}, process), ` ${error}`)),
  );

/** @type {(connection: Connection, linkTo: LinkTo) => Element} */
function card(connection, linkTo) {
  const { user, opened_at, ended_at, forwarded_for, address } = connection;
  const [tone, state] = stateOf(connection);
  const followed = [...connection.earlier_topics, ...connection.topics];
  const facts = [
    `${moment(opened_at)} to ${ended_at ? moment(ended_at) : 'now'} (${duration(connection.age_ms)})`,
    `${connection.transport === 'websocket' ? 'WebSocket' : 'event stream'} on ${connection.process}`,
    forwarded_for ? `from ${forwarded_for} through ${address}` : `from ${address}`,
    plural(connection.topic_count, 'topic'),
  ];
  return h(
    'article',
    { class: 'connection' },
    h(
      'h3',
      {},
      h('span', { class: `pill ${tone}` }, state),
      user === null ? 'no user' : h('a', { href: linkTo({ user }) }, user),
      h('small', {}, facts.join(' · ')),
    ),
    ended_at && h('p', {}, `It ended: ${endingOf(connection)}.`),
    followed.length > 0 &&
      table(
        ['Topic', 'Followed', 'Was sent', 'Behind', 'Lag'],
        followed.map((one) => row(one, linkTo)),
      ),
    h(
      'ol',
      {},
      connection.notices.map((one) => h('li', {}, h('time', {}, moment(one.time)), told(one))),
    ),
  );
}

/** @param {Connection} connection */
function stateOf({ reason, stalled }) {
  if (!reason) return stalled ? ['warn', 'not reading'] : ['good', 'open'];
  return [
    ['closed', 'disconnected'].includes(reason) ? 'unknown' : 'bad',
    reason.replace('_', ' '),
  ];
}

/** @type {(followed: Followed, linkTo: LinkTo) => (string | Element)[]} */
function row({ topic, watch, roster, asked_at, left_at, from, cursor, behind, lag_ms }, linkTo) {
  const [first, last] = [seqOf(from) + 1, seqOf(cursor)];
  const events = first === last ? `#${last}` : `#${first} to #${last}`;
  const sent = watch ? `the latest value, up to #${last}` : events;
  return [
    topic.includes('/_lantern/')
      ? `a roster in ${topic.split('/_lantern/')[0]}`
      : h('a', { href: linkTo({ topic }) }, topic),
    left_at ? `${moment(asked_at)} to ${moment(left_at)}` : `from ${moment(asked_at)}`,
    roster
      ? 'its roster'
      : h(
          'span',
          { title: `cursor ${cursor}` },
          first > last ? `nothing${last ? ` after #${last}` : ''}` : sent,
        ),
    roster ? '–' : behindOf(behind),
    duration(lag_ms),
  ];
}

/** @param {number | null} behind */
function behindOf(behind) {
  if (behind !== null) return behind > 0 ? plural(behind, 'event') : '–';
  const title = 'Its process was cut off or lagging, or a reset may lie among the numbers it lacks';
  return h('span', { title }, 'unknown');
}

/** @param {Notice} notice */
function told({ type, code, topic, home, message }) {
  if (type === 'status') return `Told that ${home} is ${code.replace('_', ' ')}.`;
  if (type === 'reset') return `Told to reload ${topic}: ${RESETS[code]}.`;
  return `Refused ${topic ?? 'a request'} (${code}): ${message}.`;
}
