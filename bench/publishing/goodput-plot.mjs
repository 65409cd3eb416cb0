// Draws the steps of bench/publishing/goodput's results as an SVG. Results with the same name share a colour.
//   node bench/publishing/goodput-plot.mjs NAME=RESULT.json... >goodput.svg

import { readFileSync } from 'node:fs';

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [720, 400, 60, 700, 50, 350];
const COLOURS = ['#d62728', '#1f77b4', '#2ca02c', '#9467bd'];

const runs = process.argv.slice(2).map((argument) => {
  const [name, file] = argument.split(/=(.*)/);
  const points = JSON.parse(readFileSync(file, 'utf8'))
    .phases.filter((phase) => phase.name.startsWith('step'))
    .map(({ counts, seconds }) => [counts.SCHEDULED / seconds, (counts.IN_TIME ?? 0) / seconds]);
  return { name, points };
});
const names = [...new Set(runs.map(({ name }) => name))];

/** Round numbers from 0 to just past the largest of that coordinate. */
function ticks(coordinate) {
  const most = Math.max(1, ...runs.flatMap(({ points }) => points.map((it) => it[coordinate])));
  const power = 10 ** Math.floor(Math.log10(most / 2));
  const step = [1, 2, 5].map((times) => times * power).find((it) => most / it <= 8);
  return Array.from({ length: Math.ceil(most / step) + 1 }, (_, i) => i * step);
}

const [across, up] = [ticks(0), ticks(1)];
const x = (rate) => (LEFT + ((RIGHT - LEFT) * rate) / across.at(-1)).toFixed(1);
const y = (rate) => (BOTTOM - ((BOTTOM - TOP) * rate) / up.at(-1)).toFixed(1);
const text = (left, top, anchor, words, colour = '#333') =>
  `<text x='${left}' y='${top}' text-anchor='${anchor}' fill='${colour}'>` +
  `${words.replaceAll('&', '&amp;').replaceAll('<', '&lt;')}</text>`;

console.log(
  [
    `<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 ${WIDTH} ${HEIGHT}'`,
    " font-family='sans-serif' font-size='12'><rect width='100%' height='100%' fill='white'/>",
    text(LEFT, 18, 'start', 'Events a second that were acknowledged within 1 s'),
    text(
      (LEFT + RIGHT) / 2,
      BOTTOM + 38,
      'middle',
      'Events offered a second, not counting retries',
    ),
    ...up.map((rate) => `<path d='M${LEFT} ${y(rate)}H${RIGHT}' stroke='#ddd'/>`),
    ...up.map((rate) => text(LEFT - 6, y(rate), 'end', `${rate / 1000}k`)),
    ...across.map((rate) => text(x(rate), BOTTOM + 18, 'middle', `${rate / 1000}k`)),
    ...names.map((name, i) => text(LEFT + 160 * i, 36, 'start', `— ${name}`, COLOURS[i])),
    ...runs.map(
      ({ name, points }) =>
        `<polyline fill='none' stroke='${COLOURS[names.indexOf(name)]}' stroke-width='1.5'` +
        ` points='${points.map(([offered, good]) => `${x(offered)},${y(good)}`).join(' ')}'/>`,
    ),
    '</svg>',
  ].join('\n'),
);
