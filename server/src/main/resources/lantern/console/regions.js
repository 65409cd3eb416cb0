// A row for each region: its replicas, and its lag behind each home.

import { h } from './dom.js';
import { amount, bytes, duration, hue, plural } from './format.js';
import { health } from './timeline.js';

/** @import { Replica } from './api.js' */
/** @import { Region } from './timeline.js' */

/** Past this many in a region, a replica is a numbered square. */
const ROOMY_REPLICAS = 5;

/**
 * @param {Region[]} regions
 * @param {string} chosenId the replica whose details are shown
 * @param {(id: string) => void} choose
 * @param {(id: string) => Element[]} controls
 */
export function regionsPanel(regions, chosenId, choose, controls) {
  const roomy = regions.every(({ replicas }) => replicas.length <= ROOMY_REPLICAS);
  const chosen = regions.flatMap(({ replicas }) => replicas).find(({ id }) => id === chosenId);
  const tile = (/** @type {Replica} */ replica, /** @type {number} */ index) =>
    h(
      'button',
      {
        class: `${health(replica)} ${replica.state?.leads.length ? 'leads' : ''}`,
        title: `${replica.id}: ${duties(replica)}`,
        'aria-pressed': String(replica === chosen),
        onclick: () => choose(replica === chosen ? '' : replica.id),
      },
      roomy ? [h('b', {}, replica.id), h('span', {}, duties(replica))] : String(index + 1),
    );
  const row = (
    /** @type {Region} */ { name, replicas, feeds, gateways },
    /** @type {number} */ index,
  ) =>
    h(
      'tr',
      {},
      h('th', { class: hue(index), scope: 'row' }, h('i', { class: 'dot' }), name),
      h(
        'td',
        {},
        h(
          'div',
          { class: `tiles ${roomy ? 'roomy' : 'dense'}` },
          replicas.map(tile),
          gateways > 0 && h('small', {}, `+ ${plural(gateways, 'gateway')}`),
        ),
      ),
      [...feeds.values()].map(({ state, lagMs }) =>
        h('td', { class: `lag ${state}` }, state === 'cut_off' ? 'cut off' : duration(lagMs)),
      ),
    );
  const heads = regions.map(({ name }) => h('th', { class: 'lag' }, `behind ${name}`));
  return [
    h(
      'h2',
      {},
      'Regions',
      h('small', {}, `choose a replica for more${roomy ? '' : '; an underlined one leads a lane'}`),
    ),
    h(
      'table',
      {},
      h('thead', {}, h('tr', {}, h('td'), h('th', {}, 'replicas'), heads)),
      h('tbody', {}, regions.map(row)),
    ),
    chosen &&
      h('div', { class: 'details' }, h('b', {}, chosen.id), facts(chosen), controls(chosen.id)),
  ];
}

/** @param {Replica} replica */
function duties(replica) {
  const { state } = replica;
  if (!state || state.not_ready) return health(replica);
  return `leads ${state.leads.length} · pulls ${state.feeds.length}`;
}

/** @param {Replica} replica */
function facts({ state, error }) {
  const lines = state
    ? [
        state.not_ready ?? 'ready',
        state.leads.length
          ? `leads ${state.leads.length > 1 ? 'lanes' : 'lane'} ${state.leads.join(', ')}`
          : 'leads no lane',
        `pulls ${plural(state.feeds.length, 'lane')}`,
        `${amount(state.clients.connections)} connections, ${amount(state.clients.subscriptions)} subscriptions`,
        ...(state.gateways ?? []).map(
          ({ gateway, clients }) =>
            `gateway ${gateway}: ${amount(clients.connections)} connections`,
        ),
        `${bytes(state.disk.used_bytes)} on disk, ${bytes(state.disk.free_bytes)} free`,
        `up ${duration(state.uptime_ms)}, version ${state.version}`,
      ]
    : [error ?? 'no word of it'];
  return h(
    'ul',
    {},
    lines.map((line) => h('li', {}, line)),
  );
}
