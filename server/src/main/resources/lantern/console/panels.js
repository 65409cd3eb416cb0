// The summary, and the panels that are mostly text and plots.

import { h } from './dom.js';
import { amount, clock, duration, plural } from './format.js';
import { plot } from './plot.js';
import { health, sum } from './timeline.js';

/** @import { Problem, Replica } from './api.js' */
/** @import { Gateway } from './gateways.js' */
/** @import { Region, Timeline } from './timeline.js' */

const NAMES_SHOWN = 3;
const PROBLEMS_SHOWN = 3;

/** @param {Region[]} regions @param {Problem[]} problems @param {string} trouble why there is no view */
export function summary(regions, problems, trouble) {
  const figure = (/** @type {string} */ name, /** @type {string} */ value) =>
    h('div', {}, h('dd', {}, value), h('dt', {}, name));
  const total = (/** @type {(region: Region) => number | null} */ measure) => {
    const known = regions.flatMap((region) => measure(region) ?? []);
    return known.length ? amount(sum(known)) : '–';
  };
  const lags = regions.flatMap(({ feeds }) =>
    [...feeds.values()].flatMap(({ lagMs }) => lagMs ?? []),
  );
  const [tone, text] = trouble ? ['bad', trouble] : verdict(regions, problems);
  return [
    h('p', { class: `pill ${tone}`, role: 'status' }, text),
    h(
      'dl',
      {},
      figure(
        'events/s',
        total((region) => region.eventsPerS),
      ),
      figure(
        'deliveries/s',
        total((region) => region.deliveriesPerS),
      ),
      figure(
        'connections',
        total((region) => region.connections),
      ),
      figure('worst lag', duration(lags.length ? Math.max(...lags) : null)),
    ),
  ];
}

/** @type {(regions: Region[], problems: Problem[]) => [string, string]} */
function verdict(regions, problems) {
  if (regions.length === 0) return ['unknown', 'Asking the cluster…'];
  const replicas = regions.flatMap((region) => region.replicas);
  const ready = replicas.filter(isReady).length;
  const sick = replicas.filter((replica) => health(replica) === 'sick').length;
  const lost = regions.flatMap(({ gateways }) => gateways.filter(isLost)).length;
  const states = regions.flatMap(({ feeds }) => [...feeds.values()].map(({ state }) => state));
  const count = [
    `${ready} of ${plural(replicas.length, 'replica')} ready`,
    sick > 0 && `${sick} sick`,
    lost > 0 && `${plural(lost, 'gateway')} lost`,
  ]
    .filter(Boolean)
    .join(' · ');
  const dark = regions.find(({ replicas }) => !replicas.some(isReady));
  if (dark) return ['bad', `${dark.name} has no ready replica · ${count}`];
  const shut = regions.find(
    ({ gateways }) =>
      gateways.some((one) => isLost(one) || one.health === 'stopped') &&
      !gateways.some((one) => one.health === 'ready'),
  );
  if (shut) return ['bad', `${shut.name} has no gateway left · ${count}`];
  if (states.includes('cut_off')) return ['bad', `Some feeds are cut off · ${count}`];
  if (states.includes('lagging')) return ['warn', `Some feeds lag · ${count}`];
  if (states.includes('unknown')) return ['warn', `Some feeds are unknown · ${count}`];
  return [problems.length === 0 ? 'good' : 'warn', `Every feed is live · ${count}`];
}

/** A sick replica still takes clients. @param {Replica} replica */
const isReady = (replica) => ['ready', 'sick'].includes(health(replica));

/** @param {Gateway} gateway */
const isLost = (gateway) => gateway.health === 'lost';

/** @param {Timeline} timeline @param {string} home */
export const lagPanel = ({ moments, changes }, home) => [
  h('h2', {}, `Lag behind ${home}`, h('small', {}, "each region's slowest replica")),
  h(
    'div',
    { class: 'yielding' },
    plot(moments, (region) => region.feeds.get(home)?.lagMs ?? null, duration),
  ),
  h('h2', {}, 'Changes'),
  h(
    'ol',
    { class: 'changes' },
    changes.length === 0 && h('li', { class: 'faint' }, 'None since this page opened.'),
    changes.map(({ atMs, text, tone }) =>
      h('li', {}, h('time', {}, clock(atMs)), h('i', { class: `dot ${tone}` }), text),
    ),
  ),
];

/** @param {Timeline} timeline */
export function ratesPanel({ moments }) {
  /** @type {(title: string, measure: (region: Region) => number | null) => Element} */
  const card = (title, measure) => h('div', {}, h('h2', {}, title), plot(moments, measure, amount));
  return [
    card('Events a second, by home', (region) => region.eventsPerS),
    card('Deliveries a second', (region) => region.deliveriesPerS),
    card('Connections', (region) => region.connections),
  ];
}

/** @param {Problem[]} problems @param {boolean} all are shown @param {(all: boolean) => void} showAll */
export function problemsPanel(problems, all, showAll) {
  if (problems.length === 0) return [];
  const row = (/** @type {Problem} */ { replicas, what }) => {
    const more = replicas.length > NAMES_SHOWN ? ` and ${replicas.length - NAMES_SHOWN} more` : '';
    return h(
      'li',
      {},
      replicas.length > 1 && 'each of ',
      h('b', { title: replicas.join(', ') }, replicas.slice(0, NAMES_SHOWN).join(', ') + more),
      ` ${what}`,
    );
  };
  const hidden = problems.length - PROBLEMS_SHOWN;
  return [
    h(
      'h2',
      {},
      'Needs attention',
      h('small', {}, plural(problems.length, 'problem')),
      hidden > 0 &&
        h(
          'button',
          { key: 'all problems', 'aria-expanded': String(all), onclick: () => showAll(!all) },
          all ? 'show fewer' : `show ${hidden} more`,
        ),
    ),
    h('ul', {}, (all ? problems : problems.slice(0, PROBLEMS_SHOWN)).map(row)),
  ];
}
