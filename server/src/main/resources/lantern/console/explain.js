// Says what became of one event for one user, from what the user's connections were sent.

import { duration, moment } from './format.js';

/** @import { Connection, ConnectionsView, Followed, StoredEvent, TopicView } from './api.js' */
/** @typedef {{tone: string, label: string, why: string}} Fate */
/** @typedef {Followed & {connection: Connection, first: number, last: number}} Stretch */

/** A socket may take writes for about so long after its client has gone. */
const UNNOTICED_MS = 120_000;

/** @param {string} cursor */
export const seqOf = (cursor) => Number(cursor.split('-')[1]);

/** @type {Record<string, string>} */
const ENDINGS = {
  token_expired: 'its token expired',
  revoked: 'its token was revoked',
};

/** @type {Record<string, string>} */
export const RESETS = {
  expired: 'the events after its cursor had expired',
  requested: 'a publisher reset the topic',
  unknown_cursor: "its cursor was not from this topic's history",
};

/** @param {Connection} connection */
export const endingOf = ({ reason, message }) => ENDINGS[reason ?? ''] ?? message;

/** @param {ConnectionsView} view */
export const isCutShort = (view) =>
  view.connections.length + view.ended.length < view.connection_count + view.ended_count;

/** @type {(event: StoredEvent, topic: TopicView, who: ConnectionsView) => Fate} */
export function explain(event, { topic, epoch }, who) {
  const connections = [...who.connections, ...who.ended];
  const stretches = connections
    .flatMap((connection) =>
      [...connection.earlier_topics, ...connection.topics]
        .filter((followed) => followed.topic === topic && !followed.roster)
        .map((followed) => {
          // Numbers of another epoch say nothing of these events.
          const place = (/** @type {string} */ at) => (at.startsWith(`${epoch}-`) ? seqOf(at) : 0);
          return {
            ...followed,
            connection,
            first: place(followed.from) + 1,
            last: place(followed.cursor),
          };
        }),
    )
    .sort((a, b) => a.asked_at.localeCompare(b.asked_at));
  const short = stretches.filter(({ last }) => last < event.seq);
  const fate =
    sent(event, stretches) ??
    waiting(short) ??
    skipped(event.seq, short) ??
    throughFeed(event, topic, connections);
  if (fate) return fate;
  const cause = causeOfAbsence(event, topic, connections, short);
  const gap = gapInRecords(event, who);
  if (cause && !gap) {
    return { tone: 'bad', label: 'not sent', why: `${cause} ${comeback(event, stretches)}`.trim() };
  }
  const why = `No connection on record was sent it. ${cause} ${gap || comeback(event, stretches)}`;
  return { tone: 'unknown', label: 'unknown', why: why.trim() };
}

/** Why a connection that is not listed may have been sent it. @type {(event: StoredEvent, who: ConnectionsView) => string} */
function gapInRecords({ time }, who) {
  if (who.unanswered.length > 0) return 'A process that did not answer may have sent it.';
  if (isCutShort(who)) return 'A connection that is not listed may have been sent it.';
  const isPartial = (/** @type {Connection} */ one) =>
    one.lacks_earlier_topics && !endedBefore(time, one.ended_at);
  if ([...who.connections, ...who.ended].some(isPartial))
    return 'A connection has left more topics than are on record, and may have been sent it.';
  if (!who.forgotten_until || (time && time > who.forgotten_until)) return '';
  return `It may have been sent on a connection that ended by ${moment(who.forgotten_until)}, whose record is gone.`;
}

/** @type {(time: string | null, end: string | null) => boolean} */
const endedBefore = (time, end) => time !== null && end !== null && end < time;

/**
 * A feed numbers its events afresh, so its cursors do not say whether it got as far as this one.
 * @type {(event: StoredEvent, topic: string, connections: Connection[]) => Fate | undefined}
 */
function throughFeed({ time }, topic, connections) {
  for (const { topics, earlier_topics, process, opened_at, ended_at } of connections) {
    for (const { topic: part, left_at } of [...topics, ...earlier_topics]) {
      const prefix = /^(.*\/)\*\/\d$/.exec(part)?.[1];
      if (!prefix || !topic.startsWith(prefix) || endedBefore(time, left_at ?? ended_at)) continue;
      const where = `${process}, on the connection of ${moment(opened_at)}`;
      const why = `It may have been sent in the feed ${prefix}*, which this user read from ${where}.`;
      return { tone: 'unknown', label: 'unknown', why };
    }
  }
  return undefined;
}

/** @type {(event: StoredEvent, stretches: Stretch[]) => Fate | undefined} */
function sent({ seq, time }, stretches) {
  const stretch = stretches.findLast(({ first, last }) => first <= seq && seq <= last);
  if (!stretch) return undefined;
  const { process, opened_at, ended_at, reason, stalled } = stretch.connection;
  const where = `${process}, on the connection of ${moment(opened_at)}`;
  if (stretch.watch && seq < stretch.last) {
    return { tone: 'good', label: 'watched', why: `This or a newer value was sent by ${where}.` };
  }
  const brokeSoon =
    reason === 'disconnected' && Date.parse(`${ended_at}`) - Date.parse(`${time}`) < UNNOTICED_MS;
  const otherTab = waiting(stretches.filter(({ last }) => last < seq));
  const doubts = [
    stalled && 'The client stopped reading, so it may not have arrived.',
    brokeSoon && `The connection broke off at ${moment(`${ended_at}`)}, perhaps before it arrived.`,
    otherTab && `Another connection of this user lacks it. ${otherTab.why}`,
  ].filter(Boolean);
  return {
    tone: doubts.length ? 'warn' : 'good',
    label: 'sent',
    why: [`By ${where}.`, ...doubts].join(' '),
  };
}

/** @type {(short: Stretch[]) => Fate | undefined} */
function waiting(short) {
  const open = short.findLast(({ left_at, connection }) => !left_at && !connection.ended_at);
  return open && { tone: 'warn', label: 'not yet', why: delay(open) || 'It is on its way.' };
}

/** @param {Stretch} stretch */
function delay({ topic, lag_ms, connection: { stalled, notices, region } }) {
  if (stalled) return 'The client stopped reading.';
  const home = topic.split('/')[0];
  const status = notices.findLast((notice) => notice.home === home);
  if (!status || status.code === 'live') return '';
  const trouble =
    status.code === 'cut_off' ? `${region} was cut off from` : `it was ${duration(lag_ms)} behind`;
  return `The client was told at ${moment(status.time)} that ${trouble} ${home}.`;
}

/** @type {(seq: number, short: Stretch[]) => Fate | undefined} */
function skipped(seq, short) {
  const reset = short
    .flatMap(({ topic, connection }) => connection.notices.filter((one) => one.topic === topic))
    .find(({ cursor }) => cursor && seq <= seqOf(cursor));
  if (!reset) return undefined;
  const why = `The client was told to reload at ${moment(reset.time)}: ${RESETS[reset.code]}.`;
  return { tone: 'warn', label: 'reset', why };
}

/** @type {(event: StoredEvent, topic: string, connections: Connection[], short: Stretch[]) => string} */
function causeOfAbsence({ time }, topic, connections, short) {
  if (!time) return '';
  const isOpenThen = (/** @type {Connection} */ { opened_at, ended_at }) =>
    opened_at <= time && time <= (ended_at ?? time);
  const refusal = connections
    .filter(isOpenThen)
    .flatMap(({ notices }) => notices)
    .findLast((notice) => notice.type === 'error' && notice.topic === topic);
  const before = short.at(-1);
  if (refusal && refusal.time >= (before?.asked_at ?? '')) {
    return `The topic was refused at ${moment(refusal.time)}: ${refusal.message}.`;
  }
  if (before?.left_at) return `The client left the topic at ${moment(before.left_at)}.`;
  if (before?.connection.ended_at) {
    const { connection } = before;
    return `${delay(before)} The connection ended at ${moment(before.connection.ended_at)}: ${endingOf(connection)}.`;
  }
  return '';
}

/** @type {(event: StoredEvent, stretches: Stretch[]) => string} */
function comeback({ seq }, stretches) {
  const later = stretches.find(({ first }) => first > seq);
  if (!later) return '';
  return `The client subscribed at ${moment(later.asked_at)}, but only to what follows #${later.first - 1}.`;
}
