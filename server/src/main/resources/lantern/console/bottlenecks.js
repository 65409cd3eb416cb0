// The links and egresses that have been seen full, and what each carries.

import { h } from './dom.js';
import { mbit, plural } from './format.js';

/** @param {import('./api.js').Bottleneck[]} bottlenecks */
export function bottlenecksPanel(bottlenecks) {
  if (bottlenecks.length === 0) return [];
  const rows = bottlenecks.map(({ name, capacity, load, full, lanes }) => {
    const feeds = Object.entries(lanes).map(
      ([home, count]) => `${plural(count, 'lane')} of ${home}`,
    );
    return h(
      'li',
      { key: name, class: full ? 'warn' : 'unknown' },
      h('b', {}, name),
      h('span', { class: 'pill' }, full ? 'full' : 'has room'),
      h('span', {}, `fits ${mbit(capacity)} Mbit/s, and the feeds need ${mbit(load)}`),
      h('span', { class: 'faint' }, feeds.join(', ') || 'no lanes'),
    );
  });
  return [
    h(
      'h2',
      {},
      'Bottlenecks',
      h(
        'small',
        {},
        'each has been full, so routes spare it. Rates leave out headers and control messages',
      ),
    ),
    h('ul', {}, rows),
  ];
}
