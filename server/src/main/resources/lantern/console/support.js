// The page for a user, a topic, or what one was sent of the other.

import { adminGet } from './api.js';
import { connectionsPanel } from './connections.js';
import { h, table } from './dom.js';
import { explain, isCutShort } from './explain.js';
import { bytes, duration, moment } from './format.js';
import { failure, linkTo, searchForm } from './pages.js';

/** @import { ConnectionsView, StoredEvent, TopicView } from './api.js' */

const ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const USERS_CONNECTIONS = 100;

/** @type {import('./pages.js').Page} */
export const supportPage = {
  form: (asked) =>
    searchForm(
      'support',
      asked,
      'Who saw what',
      `give both a user and a topic to see what became of each event. Times are in ${ZONE}`,
      [
        { name: 'user', label: 'User', placeholder: "a token's sub" },
        { name: 'topic', label: 'Topic', placeholder: 'home/project/board' },
        { name: 'from', label: 'Events from (optional)', type: 'datetime-local', step: '1' },
      ],
    ),

  async results(asked) {
    const { user = '', topic = '', from = '' } = asked;
    if (!user && !topic) return [];
    /** @type {[ConnectionsView | Error, TopicView | Error | '']} */
    const [who, events] = await Promise.all([
      adminGet(
        'cluster/connections',
        user ? { sub: user, limit: `${USERS_CONNECTIONS}` } : { topic },
      ).catch((error) => error),
      topic &&
        adminGet('topic', { topic, since: from && `${Date.parse(from)}` }).catch((error) => error),
    ]);
    const title = user ? `Connections of ${user}` : `Viewers of ${topic}`;
    const own = user && !(who instanceof Error) ? who : undefined;
    return [
      events &&
        (events instanceof Error
          ? failure(`Events of ${topic}`, events)
          : eventsPanel(events, user, own)),
      who instanceof Error
        ? failure(title, who)
        : connectionsPanel(title, who, (change) => linkTo('support', { ...asked, ...change })),
    ];
  },
};

/** @type {(view: TopicView, user: string, who: ConnectionsView | undefined) => Element} */
function eventsPanel(view, user, who) {
  const { topic, head, events, truncated } = view;
  const doubt = staleness(view);
  const last = events.at(-1)?.seq ?? head;
  const row = (/** @type {StoredEvent} */ event) => {
    const fate = who && explain(event, view, who);
    return [
      `#${event.seq}`,
      h(
        'span',
        { title: event.time ?? 'stored before events had times' },
        event.time ? moment(event.time) : '–',
      ),
      bytes(event.bytes),
      h('code', { title: event.preview ?? '' }, event.preview ?? 'hidden'),
      fate &&
        h(
          'div',
          { class: 'fate' },
          h('span', { class: `pill ${fate.tone}` }, fate.label),
          h('span', {}, fate.why),
        ),
    ];
  };
  const notes = [
    head === 0 && !doubt && 'Nothing has ever been published to this topic. Check its spelling.',
    head > 0 &&
      events.length === 0 &&
      !truncated &&
      `No event${doubt && ' here'} is as late as that.`,
    last < head && `The list stops at #${last}. For later events, give a later time.`,
    truncated &&
      `${events.length ? 'Earlier events' : 'Its events'} have expired, or the topic was reset after them.`,
    events[0]?.preview === null &&
      'To see data, use a token that may also subscribe to this topic.',
    who &&
      (isCutShort(who) || who.unanswered.length > 0) &&
      'Some connections are not listed, and those may have been sent more.',
  ];
  return h(
    'section',
    { 'aria-label': 'Events', class: 'stored' },
    h(
      'h2',
      {},
      `Events of ${topic}`,
      h('small', {}, head > 0 && `the latest${doubt && ' here'} is #${head}`),
    ),
    doubt && h('p', { class: 'gap warn' }, doubt),
    events.length > 0 &&
      table(
        ['Event', 'Stored', 'Size', 'Data', who && `For ${user}`],
        events.toReversed().map(row),
      ),
    notes.map((note) => note && h('p', { class: 'faint' }, note)),
  );
}

/** Why this replica may lack the newest events, if it may. @param {TopicView} view */
function staleness({ topic, state, lag_ms }) {
  if (state === 'live') return '';
  const home = topic.split('/')[0];
  const trouble = state === 'cut_off' ? 'is cut off from' : 'lags behind';
  const missing = lag_ms === null ? 'any event' : `the events of the last ${duration(lag_ms)}`;
  return `This replica ${trouble} ${home}, so it may lack ${missing}. Ask another replica in ${home}.`;
}
