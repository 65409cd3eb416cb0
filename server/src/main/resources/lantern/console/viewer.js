import { Lantern, LanternError, Publisher } from '../client.js';
import { demoBoard, token } from './api.js';
import { h } from './dom.js';
import { duration } from './format.js';
import { Visitor } from './visitor.js';

/** @import { LanternEvent, Position, Subscription, TopicState } from '../client.js' */
/** @typedef {{card: number, column: number, sent_ms?: number}} Move */

const COLUMNS = ['To do', 'Doing', 'Done'];
export const CARDS = ['Sketch the logo', 'Write the docs', 'Fix the login', 'Ship the beta'];
const EVENTS_SHOWN = 3;
const PUBLISH_TIMEOUT_MS = 3000;
export const REFUSAL_SHOWN_MS = 6000;

/** @type {Record<string, string>} */
const REASONS = {
  home_unreachable: 'no home',
  unreachable: 'no replica',
  forbidden: 'no right to',
  outcome_unknown: 'no answer',
};

/** @param {unknown} error */
function refusalOf(error) {
  if (!(error instanceof LanternError)) return 'Not saved';
  const outcome = error.code === 'outcome_unknown' ? 'May not be saved' : 'Not saved';
  const { code } = error.cause ?? error;
  return `${outcome}: ${REASONS[code] ?? code.replaceAll('_', ' ')}`;
}

/** @param {unknown} error */
const messageOf = (error) => (error instanceof Error ? error.message : `${error}`);

/** A browser in one region. Its board changes only by a snapshot, and the events after it. */
export class Viewer {
  /** Empty until the first snapshot. @type {number[]} */
  #columnOfCard = [];
  /** Each card's latest move, while it is under way or its refusal shows. @type {Map<number, {column: number, refusal?: string}>} */
  #moves = new Map();
  /** Newest first. @type {{seq: number, json: string, tookMs: number | null}[]} */
  #events = [];
  #lastMoved = -1;
  /** Open while a snapshot, which comes from the home, holds moves that have yet to reach this region. @type {Subscription | undefined} */
  #awaited;
  /** @type {TopicState} */
  #state = 'connecting';
  /** Why the board cannot be followed. */
  #refusal = '';
  #failedRevoke = '';
  #topic;
  #changed;
  #lantern;
  #publisher;
  #visitor;

  /** @param {string} region @param {string[]} addresses @param {string} topic @param {() => void} changed */
  constructor(region, addresses, topic, changed) {
    this.region = region;
    this.#topic = topic;
    this.#changed = changed;
    const access = { addresses, token: token() };
    this.#publisher = new Publisher({ ...access, timeoutMs: PUBLISH_TIMEOUT_MS });
    const visitor = new Visitor(region, changed);
    this.#visitor = visitor;
    this.#lantern = new Lantern({
      addresses,
      token: token() && (() => visitor.token()),
      onError: changed,
    });
    try {
      this.#lantern.follow(topic, {
        load: (latest) => this.#load(latest),
        onEvent: (event) => this.#apply(event),
        onState: (state) => {
          this.#state = state;
          if (state === 'live') this.#refusal = '';
          changed();
        },
        onError: (error) => this.#refused(error),
      });
      visitor.enter(this.#lantern, topic);
    } catch (badTopic) {
      this.#refused(badTopic);
    }
  }

  /** Moves a card to the next column. @param {number} card */
  async advance(card) {
    const earlier = this.#moves.get(card);
    const from = earlier && !earlier.refusal ? earlier.column : this.#columnOfCard[card];
    if (from === undefined) return;
    /** @type {{column: number, refusal?: string}} */
    const move = { column: (from + 1) % COLUMNS.length };
    const forget = () => {
      if (this.#moves.get(card) === move) this.#moves.delete(card);
      this.#changed();
    };
    this.#moves.set(card, move);
    this.#changed();
    move.refusal = await this.#save({ card, column: move.column });
    if (!move.refusal) return forget();
    this.#changed();
    setTimeout(forget, REFUSAL_SHOWN_MS);
  }

  /** Says why it failed, if it did. @param {Move} move @returns {Promise<string | undefined>} */
  async #save(move) {
    // A browser's publish that fails is in doubt for 13 s, so none is sent that is sure to fail.
    if (this.#state === 'cut_off') {
      const [home] = this.#topic.split('/');
      return `Not saved: ${home === this.region ? 'no majority in' : 'cut off from'} ${home}`;
    }
    try {
      await this.#publisher.publish(this.#topic, { ...move, sent_ms: Date.now() }, { keep: '1d' });
      return undefined;
    } catch (error) {
      // A move names its column, so it does not need the earlier one that failed.
      const wasOnlyBehind = error instanceof LanternError && error.code === 'aborted';
      return wasOnlyBehind ? this.#save(move) : refusalOf(error);
    }
  }

  close() {
    this.#lantern.close();
  }

  /** @param {Element[]} controls @param {() => void} signIn */
  view(controls, signIn) {
    if (this.#lantern.error) {
      return this.#frame('signed_out', [
        h('p', {}, "Lantern closed this user's connection, and its backend gave it no new token."),
        h('button', { key: `${this.region} sign in`, onclick: signIn }, 'sign in again'),
      ]);
    }
    const column = (/** @type {string} */ name, /** @type {number} */ index) =>
      h(
        'div',
        { role: 'group', 'aria-label': name },
        h('h4', {}, name),
        !this.#awaited &&
          this.#columnOfCard.map((place, card) => place === index && this.#card(card)),
      );
    const events = this.#events.map(({ seq, json, tookMs }) =>
      h(
        'li',
        {},
        h('b', {}, `#${seq}`),
        h('code', {}, json),
        tookMs !== null && h('span', {}, duration(tookMs)),
      ),
    );
    return this.#frame(this.#refusal ? 'refused' : this.#state, [
      h('div', { class: 'board' }, COLUMNS.map(column)),
      this.#awaited && h('p', {}, 'The latest moves have not reached this region.'),
      h('ol', { class: 'events' }, events),
      this.#visitor.view(this.#publisher, (error) => this.#revokeFailed(error)),
      h('div', { class: 'switches' }, controls),
      ...[this.#refusal, this.#failedRevoke].map(
        (why) => why && h('p', { class: 'refusal', role: 'alert' }, why),
      ),
    ]);
  }

  /** @param {string} state @param {import('./dom.js').Child[]} parts */
  #frame(state, parts) {
    return h(
      'article',
      { 'aria-label': `Seen from ${this.region}` },
      h(
        'h3',
        {},
        `Seen from ${this.region}`,
        h('span', { class: `pill ${state}` }, state.replace('_', ' ')),
      ),
      parts,
    );
  }

  /** @param {number} card */
  #card(card) {
    const move = this.#moves.get(card);
    const look = move?.refusal ? 'refused' : move ? 'moving' : card === this.#lastMoved && 'moved';
    return h(
      'button',
      {
        key: `${this.region} card ${card}`,
        class: `${look || ''} ${this.#visitor.isEyed(card) ? 'eyed' : ''}`,
        onclick: () => this.advance(card),
        onpointerenter: () => this.#visitor.point(card),
        onpointerleave: () => this.#visitor.point(null),
      },
      CARDS[card],
      move?.refusal && h('span', { role: 'alert' }, move.refusal),
      look === 'moving' && this.#state !== 'live' && h('span', {}, 'Waiting for an answer'),
    );
  }

  /** @param {Position} latest */
  async #load(latest) {
    const { cursor, columns } = await demoBoard(this.#topic);
    const [epoch, seq] = cursor.split('-');
    if (!latest.cursor.startsWith(`${epoch}-`)) throw new Error('the snapshot is of another epoch');
    this.#place(columns);
    this.#await(latest, Number(seq));
    this.#changed();
    return Number(seq);
  }

  /** A card that moves away gets no `pointerleave`. @param {number[]} columns */
  #place(columns) {
    const { pointed } = this.#visitor;
    if (pointed !== null && columns[pointed] !== this.#columnOfCard[pointed])
      this.#visitor.point(null);
    this.#columnOfCard = columns;
  }

  /** @param {Position} latest @param {number} through */
  #await(latest, through) {
    const end = () => {
      this.#awaited?.close();
      this.#awaited = undefined;
      this.#changed();
    };
    end();
    if (latest.seq >= through) return;
    this.#awaited = this.#lantern.subscribe(this.#topic, {
      cursor: latest.cursor,
      onEvent: ({ seq }) => seq >= through && end(),
      onReset: end,
      onError: end,
    });
  }

  /** Anyone may publish anything to the topic. @param {LanternEvent} event */
  #apply({ seq, data, json }) {
    const { card = -1, column = -1, sent_ms } = /** @type {Partial<Move>} */ (Object(data));
    const within = (/** @type {number} */ index, /** @type {string[]} */ names) =>
      Number.isInteger(index) && index in names;
    if (within(card, CARDS) && within(column, COLUMNS)) {
      this.#place(this.#columnOfCard.map((old, index) => (index === card ? column : old)));
      this.#lastMoved = card;
    }
    const timed = this.#state !== 'catching_up' && typeof sent_ms === 'number';
    const event = { seq, json: json.slice(0, 200), tookMs: timed ? Date.now() - sent_ms : null };
    this.#events = [event, ...this.#events].slice(0, EVENTS_SHOWN);
    this.#changed();
  }

  /** @param {unknown} error */
  #refused(error) {
    this.#refusal = messageOf(error);
    this.#changed();
  }

  /** @param {unknown} error */
  #revokeFailed(error) {
    const show = (/** @type {string} */ text) => {
      this.#failedRevoke = text;
      this.#changed();
    };
    show(messageOf(error));
    setTimeout(show, REFUSAL_SHOWN_MS, '');
  }
}
