// A row for each region: its replicas and gateways, and its lag behind each home.

import { h } from './dom.js';
import { bytes, duration, hue, plural } from './format.js';
import { gatewayDuties, gatewayFacts } from './gateways.js';
import { health } from './timeline.js';

/** @import { Replica, ReplicaState } from './api.js' */
/** @import { Region } from './timeline.js' */
/** @typedef {{id: string, look: string, duties: string, facts: string[]}} Tile */

/** Past this many of a kind in a region, a tile is a numbered square. */
const ROOMY_TILES = 5;

const ENOUGH_KEEPERS = 3;

/**
 * @param {Region[]} regions
 * @param {string} chosenId the replica or gateway whose details are shown
 * @param {(id: string) => void} choose
 * @param {(id: string) => Element[]} controls
 */
export function regionsPanel(regions, chosenId, choose, controls) {
  const roomyReplicas = regions.every(({ replicas }) => replicas.length <= ROOMY_TILES);
  const roomyGateways = regions.every(({ gateways }) => gateways.length <= ROOMY_TILES);
  /** @type {(kind: string, tiles: Tile[], roomy: boolean) => Element | false} */
  const group = (kind, tiles, roomy) =>
    tiles.length > 0 &&
    h(
      'div',
      { class: `tiles ${kind} ${roomy ? 'roomy' : 'dense'}` },
      tiles.map(({ id, look, duties }, index) =>
        h(
          'button',
          {
            key: id,
            class: look,
            title: `${id}: ${duties}`,
            'aria-pressed': String(id === chosenId),
            onclick: () => choose(id === chosenId ? '' : id),
          },
          roomy ? [h('b', {}, id), h('span', {}, duties)] : String(index + 1),
        ),
      ),
    );
  const rows = (/** @type {Region} */ region, /** @type {number} */ index) => {
    const replicas = region.replicas.map((replica) => replicaTile(replica, region));
    const gateways = region.gateways.map((gateway) => ({
      id: gateway.id,
      look: gateway.health,
      duties: gatewayDuties(gateway),
      facts: gatewayFacts(gateway),
    }));
    const chosen = [...replicas, ...gateways].find(({ id }) => id === chosenId);
    return h(
      'tr',
      {},
      h('th', { class: hue(index), scope: 'row' }, h('i', { class: 'dot' }), region.name),
      h(
        'td',
        { class: 'members' },
        group('replicas', replicas, roomyReplicas),
        group('gateways', gateways, roomyGateways),
        keepers(region.wholeKeepers),
        chosen && details(chosen, controls(chosen.id)),
      ),
      [...region.feeds].map(([home, { state, lagMs }]) =>
        h(
          'td',
          { class: `lag ${state}`, 'data-home': home },
          state === 'cut_off' || state === 'not_kept' ? state.replace('_', ' ') : duration(lagMs),
        ),
      ),
    );
  };
  const hasGateways = regions.some(({ gateways }) => gateways.length > 0);
  const hints = [
    'choose a tile for more',
    hasGateways && 'a round one is a gateway',
    !roomyReplicas && 'an underlined one leads a lane',
  ];
  const heads = regions.map(({ name }) => h('th', { class: 'lag' }, `behind ${name}`));
  return [
    h('h2', {}, 'Regions', h('small', {}, hints.filter(Boolean).join('; '))),
    h(
      'table',
      {},
      h(
        'thead',
        {},
        h('tr', {}, h('td'), h('th', {}, `replicas${hasGateways ? ' and gateways' : ''}`), heads),
      ),
      h('tbody', {}, regions.map(rows)),
    ),
  ];
}

/** @param {number[]} counts for each column */
const keepers = (counts) =>
  counts.length > 0 &&
  h(
    'p',
    { class: 'keepers' },
    'whole keepers',
    counts.map((count, column) =>
      h('span', { class: count < ENOUGH_KEEPERS ? 'few' : '' }, `column ${column}: ${count}`),
    ),
  );

/** @param {ReplicaState} state */
function columnFacts({ column }) {
  if (!column) return [];
  return [
    `${column.whole ? 'whole' : 'not whole'} in column ${column.number}`,
    ...(column.surplus_lanes ? [`has ${plural(column.surplus_lanes, 'lane')} to delete`] : []),
  ];
}

/** @type {(tile: Tile, controls: Element[]) => Element} */
const details = ({ id, facts }, controls) =>
  h(
    'div',
    { key: `details ${id}`, class: 'details' },
    h('b', {}, id),
    controls,
    h(
      'ul',
      {},
      facts.map((line) => h('li', {}, line)),
    ),
  );

/** @type {(replica: Replica, region: Region) => Tile} */
function replicaTile(replica, { gateways }) {
  const { id, state, error } = replica;
  const look = health(replica);
  if (!state) return { id, look, duties: look, facts: [error ?? 'no word of it'] };
  const { leads, feeds, clients, disk } = state;
  const served = gateways.filter((one) => one.replica === id && one.health !== 'lost').length;
  return {
    id,
    look: `${look} ${leads.length ? 'leads' : ''}`,
    duties: look === 'ready' ? `leads ${leads.length} · pulls ${feeds.length}` : look,
    facts: [
      state.not_ready ?? (state.sick ? `sick: ${state.sick}` : 'ready'),
      leads.length
        ? `leads ${leads.length > 1 ? 'lanes' : 'lane'} ${leads.join(', ')}`
        : 'leads no lane',
      `pulls ${plural(feeds.length, 'lane')}`,
      ...columnFacts(state),
      `${plural(clients.connections, 'connection')}, ${plural(clients.subscriptions, 'subscription')}`,
      ...(served ? [`serves ${plural(served, 'gateway')}`] : []),
      `${bytes(disk.used_bytes)} on disk, ${bytes(disk.free_bytes)} free`,
      `up ${duration(state.uptime_ms)}, version ${state.version}`,
    ],
  };
}
