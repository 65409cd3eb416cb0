// Under `lantern dev`: the controls that break links and replicas.

import { entered, h } from './dom.js';

/** @import { DevState, Link } from './api.js' */
/** @typedef {(...words: string[]) => void} Order */

/** What can be done to a process in each state. @type {Record<string, string[]>} */
const VERBS = {
  running: ['kill', 'stop', 'pause', 'wipe'],
  paused: ['resume', 'kill'],
  down: ['start', 'wipe'],
  crashed: ['start', 'wipe'],
};

/** @param {DevState} dev @param {Order} order @param {string} refusal of the last order */
export function linksPanel({ links, replicas }, order, refusal) {
  const stopped = replicas.filter(({ state }) => VERBS[state]?.includes('start'));
  const startAll = () => {
    for (const { id } of stopped) order('start', id);
  };
  /** @type {(link: Link, verb: string, value: number | string, placeholder?: string) => Element} */
  const field = ({ a, b }, verb, value, placeholder) =>
    h('input', {
      type: 'number',
      min: 0,
      step: 'any',
      value,
      placeholder,
      'aria-label': `${verb} ${a} ${b}`,
      onchange: (event) => order(verb, a, b, entered(event) || '0'),
    });
  const row = (/** @type {Link} */ link) => {
    const { a, b, cut } = link;
    const verb = cut ? 'heal' : 'cut';
    return h(
      'tr',
      { class: cut ? 'cut' : '' },
      h('th', { scope: 'row' }, `${a} – ${b}`),
      h('td', {}, field(link, 'delay', link.delay_ms)),
      h('td', {}, field(link, 'cap', link.cap_mbit || '', 'none')),
      h(
        'td',
        {},
        h('button', { 'aria-label': `${verb} ${a} ${b}`, onclick: () => order(verb, a, b) }, verb),
      ),
    );
  };
  const heads = ['', 'one way, ms', 'cap, Mbit/s', ''].map((name) => h('th', {}, name));
  const longestFirst = links.toSorted((a, b) => b.usual_delay_ms - a.usual_delay_ms);
  return [
    h(
      'h2',
      {},
      'Links',
      h('small', {}, 'cut one, and watch'),
      stopped.length > 0 && h('button', { key: 'start all', onclick: startAll }, 'start all'),
      h('button', { key: 'heal all', onclick: () => order('heal') }, 'heal all'),
    ),
    h('table', {}, h('thead', {}, h('tr', {}, heads)), h('tbody', {}, longestFirst.map(row))),
    refusal && h('p', { class: 'refusal', role: 'alert' }, refusal),
  ];
}

/** @param {DevState} dev @param {string} id @param {Order} order */
export function replicaControls({ replicas }, id, order) {
  const state = replicas.find((replica) => replica.id === id)?.state ?? '';
  const give = (/** @type {string} */ verb) => {
    if (verb !== 'wipe' || confirm(`Kill ${id}, and delete all that is on its disk?`))
      order(verb, id);
  };
  return (VERBS[state] ?? []).map((verb) =>
    h('button', { key: `${verb} ${id}`, onclick: () => give(verb) }, verb),
  );
}

/** One switch for each of a region's replicas. @param {DevState} dev @param {string} region @param {Order} order */
export const killSwitches = ({ replicas }, region, order) =>
  replicas
    .filter((replica) => replica.region === region)
    .slice(0, 3)
    .map(({ id, state }) => {
      const verb = VERBS[state]?.[0] ?? 'start';
      return h(
        'button',
        { key: id, class: state, onclick: () => order(verb, id) },
        `${verb} ${id}`,
      );
    });
