// What a side of the demo board shows beside its cards: who is there, the latest value, and revoking.

import { demoToken, token } from './api.js';
import { h } from './dom.js';

/** @import { Lantern, Membership, Publisher, Roster } from '../client.js' */

/** The user on one side of the demo board. */
export class Visitor {
  /** @type {Roster | undefined} */
  #roster;
  /** @type {Membership | undefined} */
  #room;
  /** @type {number | null} */
  pointed = null;
  #latest = '';
  #hasOwnToken = false;
  #isSignedIn = true;
  #region;
  #changed;

  /** @param {string} region @param {() => void} changed */
  constructor(region, changed) {
    this.#region = region;
    this.#changed = changed;
  }

  get #user() {
    return `demo-${this.#region}`;
  }

  /** As an app's backend would give it. Null says that the user is signed out. */
  async token() {
    if (!this.#isSignedIn) return null;
    const own = await demoToken(this.#user);
    this.#hasOwnToken = own !== null;
    return own ?? token() ?? null;
  }

  /** The board itself reports a refusal of the topic. @param {Lantern} lantern @param {string} topic */
  enter(lantern, topic) {
    const showLatest = (/** @type {string} */ text) => {
      this.#latest = text;
      this.#changed();
    };
    this.#room = lantern.join(topic, {
      onRoster: (roster) => {
        this.#roster = roster;
        this.#changed();
      },
      onError() {},
    });
    lantern.watch(topic, {
      everyMs: 5000,
      onValue: ({ seq }) => showLatest(`latest value #${seq}`),
      onNoValue: () => showLatest('no latest value'),
      onError() {},
    });
  }

  /** @param {number | null} card */
  point(card) {
    this.pointed = card;
    this.#room?.setState(card);
  }

  /** Whether someone else points at it. @param {number} card */
  isEyed(card) {
    return !!this.#roster?.members?.some(
      ({ id, state }) => id !== this.#room?.id && state === card,
    );
  }

  /** @param {Publisher} backend @param {(error: unknown) => void} failed */
  view(backend, failed) {
    const revoke = () => {
      this.#isSignedIn = false;
      backend.revoke({ sub: this.#user }).catch((error) => {
        this.#isSignedIn = true;
        failed(error);
      });
    };
    const names = this.#roster?.members?.map(({ user }) => user).join(', ');
    return h(
      'p',
      { class: 'visitor' },
      h('span', { title: names }, this.#roster && `${this.#roster.count} here`),
      h(
        'span',
        { title: 'A watch of the same topic. It skips to the newest event, every 5 s at most.' },
        this.#latest,
      ),
      this.#hasOwnToken
        ? h('button', { key: `revoke ${this.#user}`, onclick: revoke }, 'revoke this user')
        : !token() && h('span', {}, 'revoking needs --auth'),
    );
  }
}
