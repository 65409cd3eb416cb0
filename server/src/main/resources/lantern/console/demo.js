// Under `lantern dev`: one board, seen from two regions through the ordinary browser client.

import { token } from './api.js';
import { entered, h } from './dom.js';
import { CARDS, Viewer } from './viewer.js';

/** @import { DevState } from './api.js' */

const MOVE_EVERY_MS = 900;
const TOPIC_KEY = 'lantern-demo-topic';

export class Demo {
  /** @type {Viewer[]} */
  #viewers = [];
  #moving = false;
  #topic = '';
  #token = token();
  #dev;
  #changed;

  /** @param {DevState} dev @param {() => void} changed */
  constructor(dev, changed) {
    this.#dev = dev;
    this.#changed = changed;
    this.#open(sessionStorage.getItem(TOPIC_KEY) ?? `${dev.replicas[0]?.region}/demo`);
    setInterval(() => {
      if (this.#moving) this.#viewers[0]?.advance(Math.floor(Math.random() * CARDS.length));
    }, MOVE_EVERY_MS);
  }

  /** Its clients start again if the page has been given another token. */
  checkToken() {
    if (this.#token !== token()) this.#open(this.#topic);
  }

  /** @param {(region: string) => Element[]} controls */
  panel(controls) {
    const toggle = () => {
      this.#moving = !this.#moving;
      this.#changed();
    };
    return [
      h(
        'h2',
        {},
        'Demo board',
        h('small', {}, 'click a card, on either side'),
        h('input', {
          value: this.#topic,
          'aria-label': 'Topic',
          onchange: (event) => this.#open(entered(event)),
        }),
        h(
          'button',
          { class: this.#moving ? '' : 'primary', onclick: toggle },
          this.#moving ? 'stop moving' : 'keep cards moving',
        ),
      ),
      h(
        'div',
        { class: 'viewers' },
        this.#viewers.map((viewer) =>
          viewer.view(controls(viewer.region), () => this.#open(this.#topic)),
        ),
      ),
    ];
  }

  /** @param {string} topic */
  #open(topic) {
    const { replicas } = this.#dev;
    for (const viewer of this.#viewers) viewer.close();
    // Another topic may be a real one, so it gets no move that was not asked for.
    this.#moving &&= topic === this.#topic;
    this.#topic = topic;
    sessionStorage.setItem(TOPIC_KEY, topic);
    this.#token = token();
    this.#viewers = [replicas[0], replicas.at(-1)].map((end) => {
      const all = replicas.filter(({ region }) => region === end?.region);
      const gateways = all.filter(({ gateway }) => gateway);
      const addresses = (gateways.length ? gateways : all).map(({ client }) => client);
      return new Viewer(end?.region ?? '', addresses, topic, this.#changed);
    });
  }
}
