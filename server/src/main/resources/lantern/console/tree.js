// Draws one home's feed. Regions keep their places, so that a reroute shows as an arrow that moves.

import { h, svg } from './dom.js';
import { duration, hue, plural } from './format.js';
import { health } from './timeline.js';

/** @import { Link } from './api.js' */
/** @import { Region } from './timeline.js' */
/** @typedef {{x: number, y: number}} Point */

const HEIGHT = 350;
const RADIUS = 39;

/** On a phone the ring is narrower, so that the drawing need not shrink. */
export const NARROW = matchMedia('(width < 600px)');
const width = () => (NARROW.matches ? 330 : 720);

/**
 * @param {Region[]} regions
 * @param {string} home
 * @param {Link[]} links known only under `lantern dev`
 * @param {(home: string) => void} choose
 */
export function feedsPanel(regions, home, links, choose) {
  const tab = (/** @type {Region} */ { name }, /** @type {number} */ index) =>
    h(
      'button',
      { class: hue(index), 'aria-pressed': String(name === home), onclick: () => choose(name) },
      thumbnail(regions, name),
      name,
    );
  return [
    h(
      'h2',
      {},
      `${home}'s feed`,
      h('small', {}, 'one copy enters each region; a ring has a piece for each replica'),
    ),
    h(
      'div',
      { class: 'trees' },
      h('nav', { 'aria-label': 'Home region' }, regions.map(tab)),
      tree(regions, home, links),
    ),
  ];
}

/** @type {(regions: Region[], home: string, links: Link[]) => Element} */
function tree(regions, home, links) {
  const at = places(regions);
  const routes = edges(regions, home);
  const ends = (/** @type {string} */ a, /** @type {string} */ b) => span(at(a), at(b), RADIUS + 9);
  return svg(
    'svg',
    {
      class: 'tree',
      viewBox: `0 0 ${width()} ${HEIGHT}`,
      role: 'img',
      'aria-label': `The route of ${home}'s feed`,
    },
    svg(
      'g',
      {},
      links.map((link) => wire(link, ends(link.a, link.b))),
    ),
    svg(
      'g',
      {},
      routes.map(({ parent, child, lanes }) => arrow(ends(parent, child), lanes, parent === home)),
    ),
    svg(
      'g',
      {},
      routes.map(({ parent, child, lanes }) => share(ends(parent, child), lanes, parent === home)),
    ),
    svg(
      'g',
      {},
      regions.map((region, index) => node(region, index, home, at(region.name))),
    ),
  );
}

/** @type {(regions: Region[], home: string) => Element} */
function thumbnail(regions, home) {
  const at = places(regions);
  return svg(
    'svg',
    { class: 'thumbnail', viewBox: `0 0 ${width()} ${HEIGHT}`, 'aria-hidden': 'true' },
    edges(regions, home).map(({ parent, child }) =>
      svg('path', {
        class: parent === home ? 'direct' : 'relayed',
        d: line(at(parent), at(child)),
      }),
    ),
    regions.map(({ name, feeds }) =>
      svg('circle', {
        class: `${feeds.get(home)?.state} ${name === home ? 'home' : ''}`,
        cx: at(name).x,
        cy: at(name).y,
        r: name === home ? 46 : 28,
      }),
    ),
  );
}

/**
 * A region keeps its parent while it is cut off, but nothing flows then.
 * @type {(regions: Region[], home: string) => {parent: string, child: string, lanes: number}[]}
 */
function edges(regions, home) {
  const fed = regions.filter(({ feeds }) => feeds.get(home)?.flows);
  return fed.flatMap(({ name, feeds }) =>
    [...(feeds.get(home)?.lanesByParent ?? [])]
      .filter(([parent]) => fed.some((region) => region.name === parent))
      .map(([parent, lanes]) => ({ parent, child: name, lanes })),
  );
}

/** Around an ellipse, from the left. @type {(regions: Region[]) => (name: string) => Point} */
const places = (regions) => (name) => {
  const turn = regions.findIndex((region) => region.name === name) / regions.length;
  const angle = Math.PI * (1 + 2 * turn);
  const margin = RADIUS + 6;
  return {
    x: width() / 2 + (width() / 2 - margin) * Math.cos(angle),
    y: HEIGHT / 2 + (HEIGHT / 2 - margin) * Math.sin(angle),
  };
};

/** @type {(region: Region, index: number, home: string, at: Point) => Element} */
function node({ name, replicas, feeds }, index, home, at) {
  const feed = feeds.get(home);
  const standing = name === home ? 'home' : duration(feed?.lagMs ?? null);
  const gap = replicas.length > 1 ? Math.min(0.3, replicas.length * 0.035) : 0;
  return svg(
    'g',
    {
      class: `node ${hue(index)} ${name === home ? 'home' : ''}`,
      transform: `translate(${at.x} ${at.y})`,
    },
    svg('circle', { class: 'disc', r: RADIUS - 5 }),
    replicas.map((replica, place) =>
      svg(
        'circle',
        {
          class: `piece ${health(replica)}`,
          r: RADIUS,
          pathLength: replicas.length,
          'stroke-dasharray': `${1 - gap / 2} ${replicas.length}`,
          transform: `rotate(${(360 * (place + gap / 4)) / replicas.length - 90})`,
        },
        svg('title', {}, `${replica.id}: ${health(replica)}`),
      ),
    ),
    svg('text', { class: 'name', y: -1 }, name),
    svg(
      'text',
      { class: `standing ${feed?.state}`, y: 15 },
      feed?.state === 'cut_off' ? 'cut off' : standing,
    ),
  );
}

/** @type {(ends: [Point, Point], lanes: number, direct: boolean) => Element} */
function arrow([from, to], lanes, direct) {
  const degrees = (Math.atan2(to.y - from.y, to.x - from.x) * 180) / Math.PI;
  const [, neck] = span(from, to, 9);
  return svg(
    'g',
    { class: `arrow ${direct ? 'direct' : 'relayed'}` },
    svg('path', { class: 'bed', d: line(from, neck), 'stroke-width': 2 + lanes * 0.6 }),
    svg('path', { class: 'flow', d: line(from, neck) }),
    svg('path', {
      class: 'head',
      d: 'M0 0l-12 -6.5v13z',
      transform: `translate(${to.x} ${to.y}) rotate(${degrees})`,
    }),
  );
}

/** Drawn after all arrows, so that none hides it. @type {typeof arrow} */
const share = ([from, to], lanes, direct) =>
  svg(
    'g',
    { class: direct ? 'direct' : 'relayed' },
    label(
      between(from, to, direct ? 0.62 : 0.5),
      NARROW.matches ? `${lanes}` : plural(lanes, 'lane'),
    ),
  );

/** @type {(link: Link, ends: [Point, Point]) => Element} */
function wire({ cut, cap_mbit, loss_percent, delay_ms, usual_delay_ms }, [from, to]) {
  const harms = [
    cap_mbit > 0 && `${cap_mbit} Mbit/s`,
    loss_percent > 0 && `${loss_percent}% lost`,
    delay_ms !== usual_delay_ms && duration(delay_ms),
  ];
  const harm = cut ? '✕ cut' : harms.filter(Boolean).join(', ');
  return svg(
    'g',
    { class: `wire ${cut ? 'cut' : ''} ${harm ? 'harmed' : ''}` },
    svg('path', { d: line(from, to) }),
    harm && label(between(from, to, cut ? 0.5 : 0.25), harm),
  );
}

/** @type {(at: Point, text: string) => Element} */
function label({ x, y }, text) {
  const length = 14 + text.length * 6;
  return svg(
    'g',
    { class: 'label', transform: `translate(${x} ${y})` },
    svg('rect', { x: -length / 2, y: -9, width: length, height: 18, rx: 9 }),
    svg('text', { y: 4 }, text),
  );
}

/** @type {(from: Point, to: Point) => string} */
const line = (from, to) => `M${from.x} ${from.y}L${to.x} ${to.y}`;

/** @type {(from: Point, to: Point, part: number) => Point} */
const between = (from, to, part) => ({
  x: from.x + (to.x - from.x) * part,
  y: from.y + (to.y - from.y) * part,
});

/** The line between two points, less an inset at each end. @type {(from: Point, to: Point, inset: number) => [Point, Point]} */
function span(from, to, inset) {
  const part = inset / (Math.hypot(to.x - from.x, to.y - from.y) || 1);
  return [between(from, to, part), between(from, to, 1 - part)];
}
