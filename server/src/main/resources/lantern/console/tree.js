// Draws one home's feed. Regions keep their places, so that a reroute shows as an arrow that moves.

import { h, svg } from './dom.js';
import { duration, hue, mbit, plural } from './format.js';
import { health } from './timeline.js';

/** @import { Bottleneck, DevState, Link } from './api.js' */
/** @import { Region } from './timeline.js' */
/** @typedef {{x: number, y: number}} Point */

/** Up to this many characters, a name fits on one line of a small disc. */
const SHORT_NAME = 8;
/** A longer name takes two lines of this many characters, in a larger disc. */
const LINE = 13;
const CHARACTER_WIDTH = 7.5;

/** On a phone the ring is narrower, so that the drawing need not shrink. */
export const NARROW = matchMedia('(width < 600px)');

/**
 * @param {Region[]} regions
 * @param {string} home
 * @param {DevState | null | undefined} dev
 * @param {Bottleneck[]} bottlenecks
 * @param {(home: string) => void} choose
 */
export function feedsPanel(regions, home, dev, bottlenecks, choose) {
  const tab = (/** @type {Region} */ { name }, /** @type {number} */ index) =>
    h(
      'button',
      { class: hue(index), 'aria-pressed': String(name === home), onclick: () => choose(name) },
      thumbnail(regions, name),
      h('span', {}, name),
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
      tree(regions, home, dev, bottlenecks),
    ),
  ];
}

/** @type {(regions: Region[], home: string, dev: DevState | null | undefined, bottlenecks: Bottleneck[]) => Element} */
function tree(regions, home, dev, bottlenecks) {
  const { viewBox, radius, at } = ring(regions);
  const routes = edges(regions, home);
  const ends = (/** @type {string} */ a, /** @type {string} */ b) => span(at(a), at(b), radius + 9);
  return svg(
    'svg',
    {
      class: 'tree',
      viewBox,
      role: 'img',
      'aria-label': `The route of ${home}'s feed`,
    },
    svg(
      'g',
      {},
      dev?.links.map((link) => wire(link, svg('path', { d: line(...ends(link.a, link.b)) }))),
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
      dev?.links.map((link) => wire(link, harmLabel(link, ends(link.a, link.b)))),
    ),
    svg(
      'g',
      {},
      regions.map((region, index) => node(region, index, home, at(region.name), radius)),
    ),
    svg(
      'g',
      { class: 'egresses' },
      regions.map(({ name }) => {
        const capMbit = dev?.egresses.find(({ region }) => region === name)?.cap_mbit;
        const seen = bottlenecks.find(({ from, to }) => from === name && !to);
        const { x, y } = at(name);
        const below = { x, y: y + radius };
        if (seen?.full) return strain(below, 'egress full', seen);
        if (capMbit) return label(below, `egress ${capMbit} Mbit/s`);
        return seen && strain(below, `egress ${mbit(seen.capacity)} Mbit/s`, seen);
      }),
    ),
    svg(
      'g',
      {},
      bottlenecks.map((seen) => {
        const text = seen.full ? 'full' : `fits ${mbit(seen.capacity)} Mbit/s`;
        return seen.to && strain(between(...ends(seen.from, seen.to), 0.82), text, seen);
      }),
    ),
  );
}

/** @type {(regions: Region[], home: string) => Element} */
function thumbnail(regions, home) {
  const { viewBox, at } = ring(regions);
  return svg(
    'svg',
    { class: 'thumbnail', viewBox, 'aria-hidden': 'true' },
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

/** Places the regions around an ellipse, from the left. @param {Region[]} regions */
function ring(regions) {
  const hasLongNames = regions.some(({ name }) => name.length > SHORT_NAME);
  const radius = hasLongNames ? 50 : 39;
  const width = NARROW.matches ? 330 : 720;
  const height = NARROW.matches && hasLongNames ? 520 : 350;
  const at = (/** @type {string} */ name) => {
    const turn = regions.findIndex((region) => region.name === name) / regions.length;
    const angle = Math.PI * (1 + 2 * turn);
    return {
      x: width / 2 + (width / 2 - radius - 6) * Math.cos(angle),
      y: height / 2 + (height / 2 - radius - 6) * Math.sin(angle),
    };
  };
  return { viewBox: `0 0 ${width} ${height}`, radius, at };
}

/** Names often differ only at their ends, so a very long one loses its middle. @param {string} name */
function linesOf(name) {
  if (name.length <= LINE) return [name];
  const hyphen = name.lastIndexOf('-', LINE - 1) + 1;
  const first = name.slice(0, hyphen > 0 && name.length - hyphen <= LINE ? hyphen : LINE);
  const rest = name.slice(first.length);
  return [first, rest.length > LINE ? `…${rest.slice(1 - LINE)}` : rest];
}

/** @type {(region: Region, index: number, home: string, at: Point, radius: number) => Element} */
function node({ name, replicas, feeds }, index, home, at, radius) {
  const lines = linesOf(name);
  const room = 2 * radius - 18;
  const feed = feeds.get(home);
  const lag = feed?.state === 'not_kept' ? 'not kept' : duration(feed?.lagMs ?? null);
  const standing = name === home ? 'home' : lag;
  const gap = replicas.length > 1 ? Math.min(0.3, replicas.length * 0.035) : 0;
  return svg(
    'g',
    {
      class: `node ${hue(index)} ${name === home ? 'home' : ''}`,
      transform: `translate(${at.x} ${at.y})`,
    },
    svg('circle', { class: 'disc', r: radius - 5 }, svg('title', {}, name)),
    replicas.map((replica, place) =>
      svg(
        'circle',
        {
          class: `piece ${health(replica)}`,
          r: radius,
          pathLength: replicas.length,
          'stroke-dasharray': `${1 - gap / 2} ${replicas.length}`,
          transform: `rotate(${(360 * (place + gap / 4)) / replicas.length - 90})`,
        },
        svg('title', {}, `${replica.id}: ${health(replica)}`),
      ),
    ),
    lines.map((text, row) =>
      svg(
        'text',
        {
          class: `name ${name.length > SHORT_NAME ? 'long' : ''}`,
          y: lines.length > 1 ? 14 * row - 8 : -1,
          textLength: text.length * CHARACTER_WIDTH > room && room,
          lengthAdjust: 'spacingAndGlyphs',
        },
        text,
      ),
    ),
    svg(
      'text',
      { class: `standing ${feed?.state}`, y: lines.length > 1 ? 23 : 15 },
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

/** Gives a part of a link its colour. @type {(link: Link, part: Element | '') => Element} */
const wire = (link, part) =>
  svg('g', { class: `wire ${link.cut ? 'cut' : ''} ${harm(link) ? 'harmed' : ''}` }, part);

/** @type {(link: Link, ends: [Point, Point]) => Element | ''} */
const harmLabel = (link, [from, to]) =>
  harm(link) && label(between(from, to, link.cut ? 0.5 : 0.3), harm(link));

/** @param {Link} link */
function harm({ cut, cap_mbit, loss_percent, delay_ms, usual_delay_ms }) {
  const harms = [
    cap_mbit > 0 && `${cap_mbit} Mbit/s`,
    loss_percent > 0 && `${loss_percent}% lost`,
    delay_ms !== usual_delay_ms && duration(delay_ms),
  ];
  return cut ? '✕ cut' : harms.filter(Boolean).join(', ');
}

/** @type {(at: Point, text: string, bottleneck: Bottleneck) => Element} */
const strain = (at, text, { name, full }) =>
  svg('g', { class: `strain ${full ? 'full' : ''}` }, svg('title', {}, name), label(at, text));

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
