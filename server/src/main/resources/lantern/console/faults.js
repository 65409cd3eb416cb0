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
export function linksPanel({ links, egresses, replicas }, order, refusal) {
  const stopped = replicas.filter(({ state }) => VERBS[state]?.includes('start'));
  const startAll = () => {
    for (const { id } of stopped) order('start', id);
  };
  /** @type {(words: string[], value: number | string, usual?: number) => Element} */
  const field = (words, value, usual = 0) =>
    h('input', {
      type: 'number',
      min: 0,
      step: 'any',
      value,
      placeholder: usual || 'none',
      'aria-label': words.join(' '),
      onchange: (event) => order(...words, entered(event) || `${usual}`),
    });
  const row = (/** @type {Link} */ link) => {
    const { a, b, cut } = link;
    const verb = cut ? 'heal' : 'cut';
    return h(
      'tr',
      { class: cut ? 'cut' : '' },
      h('th', { scope: 'row' }, `${a} – ${b}`),
      h('td', {}, field(['delay', a, b], link.delay_ms, link.usual_delay_ms)),
      h('td', {}, field(['cap', a, b], link.cap_mbit || '')),
      h('td', {}, field(['loss', a, b], link.loss_percent || '')),
      h(
        'td',
        {},
        h(
          'button',
          { 'aria-label': `${verb} ${a} ${b}`, onclick: () => order(cut ? 'uncut' : 'cut', a, b) },
          verb,
        ),
      ),
    );
  };
  const egressRow = (/** @type {DevState['egresses'][0]} */ { region, cap_mbit }) =>
    h(
      'tr',
      { class: 'egress' },
      h('th', { scope: 'row', colspan: 2 }, `egress of ${region}`),
      h('td', { colspan: 3 }, field(['egress', region], cap_mbit || '')),
    );
  const heads = ['', 'one way, ms', 'cap, Mbit/s', 'loss, %', ''].map((name) => h('th', {}, name));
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
    h(
      'table',
      {},
      h('thead', {}, h('tr', {}, heads)),
      h('tbody', {}, longestFirst.map(row), links.length > 0 && egresses.map(egressRow)),
    ),
    refusal && h('p', { class: 'refusal', role: 'alert' }, refusal),
  ];
}

/** @param {DevState} dev @param {string} id @param {Order} order */
export function replicaControls({ replicas }, id, order) {
  const { state = '', gateway } = replicas.find((replica) => replica.id === id) ?? {};
  const verbs = (VERBS[state] ?? []).filter((verb) => verb !== 'wipe' || !gateway);
  const give = (/** @type {string} */ verb) => {
    if (verb !== 'wipe' || confirm(`Kill ${id}, and delete all that is on its disk?`))
      order(verb, id);
  };
  return verbs.map((verb) =>
    h('button', { key: `${verb} ${id}`, onclick: () => give(verb) }, verb),
  );
}

/** Switches for a region's first replicas and gateways. @param {DevState} dev @param {string} region @param {Order} order */
export const killSwitches = ({ replicas }, region, order) =>
  [false, true]
    .flatMap((gateway) =>
      replicas.filter((one) => one.region === region && one.gateway === gateway).slice(0, 3),
    )
    .map(({ id, state }) => {
      const verb = VERBS[state]?.[0] ?? 'start';
      return h(
        'button',
        { key: id, class: state, onclick: () => order(verb, id) },
        `${verb} ${id}`,
      );
    });
