// Polls the server, and redraws the page when anything changes.

import { adminGet, changeToken, devState, isAskingForToken, order, token } from './api.js';
import { bottlenecksPanel } from './bottlenecks.js';
import { Demo } from './demo.js';
import { h, show } from './dom.js';
import { killSwitches, linksPanel, replicaControls } from './faults.js';
import { followLinks } from './pages.js';
import { lagPanel, problemsPanel, ratesPanel, summary } from './panels.js';
import { regionsPanel } from './regions.js';
import { supportPage } from './support.js';
import { Timeline } from './timeline.js';
import { feedsPanel, NARROW } from './tree.js';
import { usagePage } from './usage.js';
import { REFUSAL_SHOWN_MS } from './viewer.js';

const POLL_MS = 1000;
/** A view costs the replica that gathers it one request to every other. */
const POLL_MS_PER_REPLICA = 15;
/** A replica gives the others less than this to answer. */
const LATE_MS = 4000;

const timeline = new Timeline();
const page = {
  home: '',
  chosenId: '',
  allProblems: false,
  trouble: '',
  refusal: '',
  /** @type {import('./api.js').DevState | null | undefined} Undefined until the server has said. */
  dev: undefined,
  /** @type {Demo | undefined} */
  demo: undefined,
};
let drawPending = false;
/** That one may be hurried. @type {string | null | undefined} */
let clickedCard;

/** @param {Partial<typeof page>} [changes] */
function update(changes) {
  Object.assign(page, changes);
  if (!drawPending) requestAnimationFrame(draw);
  drawPending = true;
}

function draw() {
  drawPending = false;
  const { dev, demo } = page;
  const regions = timeline.regions;
  const home = page.home || (regions[0]?.name ?? '');
  const controls = (/** @type {string} */ id) => (dev ? replicaControls(dev, id, send) : []);
  const { problems, bottlenecks } = timeline;
  show('summary', summary(regions, problems, page.trouble));
  show('access', [token() && h('button', { onclick: changeToken }, 'change token')]);
  if (regions.length === 0) return;
  show(
    'feeds',
    feedsPanel(regions, home, dev, bottlenecks, (home) => update({ home })),
  );
  show('lag', lagPanel(timeline, home));
  show(
    'problems',
    problemsPanel(problems, page.allProblems, (allProblems) => update({ allProblems })),
  );
  show('bottlenecks', bottlenecksPanel(bottlenecks));
  show('regions', regionsPanel(regions, page.chosenId, choose, controls));
  show('rates', ratesPanel(timeline));
  if (!dev || !demo) return;
  show(
    'demo',
    demo.panel((region) => killSwitches(dev, region, send)),
  );
  show('links', linksPanel(dev, send, page.refusal));
}

/** @param {string} chosenId */
function choose(chosenId) {
  update({ chosenId });
  requestAnimationFrame(() =>
    document.querySelector('.details')?.scrollIntoView({ block: 'nearest' }),
  );
}

/** By the second click, a button has often turned into its opposite, or another card has slid into place. @param {MouseEvent} click */
function ignoreSecondClick(click) {
  const card = click.target instanceof Element && click.target.closest('.board button');
  const name = card ? card.firstChild?.textContent : undefined;
  if (click.detail <= 1) clickedCard = name;
  else if (!name || name !== clickedCard) click.stopPropagation();
}

/** @param {string[]} words */
function send(...words) {
  order(words).then(
    (dev) => update({ dev, refusal: '' }),
    ({ message }) => {
      update({ refusal: message });
      setTimeout(() => page.refusal === message && update({ refusal: '' }), REFUSAL_SHOWN_MS);
    },
  );
}

/** What was true a while ago must not pass for the present. @param {string} cause */
function loseView(cause) {
  timeline.addGap(Date.now(), page.dev?.replicas);
  update({ trouble: `Health is unknown: ${cause}` });
}

async function poll() {
  const late = setTimeout(
    () => loseView(isAskingForToken() ? 'it needs a token' : 'no answer yet'),
    LATE_MS,
  );
  try {
    if (page.dev !== null) update({ dev: await devState() });
    timeline.add(await adminGet('cluster'), Date.now(), page.dev?.replicas ?? []);
    update({ trouble: '' });
  } catch (error) {
    loseView(error instanceof Error && error.name === 'Error' ? error.message : 'no answer');
  }
  clearTimeout(late);
  // Only now is it known whether the demo needs a token.
  if (page.dev) page.demo ??= new Demo(page.dev, () => update());
  page.demo?.checkToken();
  const replicas = timeline.regions.flatMap((region) => region.replicas);
  setTimeout(poll, Math.max(POLL_MS, POLL_MS_PER_REPLICA * replicas.length));
}

addEventListener('click', ignoreSecondClick, { capture: true });
NARROW.addEventListener('change', () => update());
followLinks(
  new Map([
    ['support', supportPage],
    ['usage', usagePage],
  ]),
);
update();
await poll();
