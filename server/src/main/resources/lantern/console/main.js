// Polls the server, and redraws the page when anything changes.

import { clusterView, devState, order } from './api.js';
import { Demo } from './demo.js';
import { show } from './dom.js';
import { killSwitches, linksPanel, replicaControls } from './faults.js';
import { lagPanel, problemsPanel, ratesPanel, summary } from './panels.js';
import { regionsPanel } from './regions.js';
import { Timeline } from './timeline.js';
import { feedsPanel, NARROW } from './tree.js';
import { REFUSAL_SHOWN_MS } from './viewer.js';

const POLL_MS = 1000;
/** A view costs the replica that gathers it one request to every other. */
const POLL_MS_PER_REPLICA = 15;
/** A replica gives the others less than this to answer. */
const LATE_MS = 4000;

const timeline = new Timeline();
const page = {
  home: '',
  replicaId: '',
  trouble: '',
  refusal: '',
  /** @type {import('./api.js').DevState | null | undefined} Undefined until the server has said. */
  dev: undefined,
  /** @type {Demo | undefined} */
  demo: undefined,
};
let drawPending = false;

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
  show('summary', summary(regions, page.trouble));
  if (regions.length === 0) return;
  show(
    'feeds',
    feedsPanel(regions, home, dev?.links ?? [], (home) => update({ home })),
  );
  show('lag', lagPanel(timeline, home));
  show('problems', problemsPanel(timeline.problems));
  show(
    'regions',
    regionsPanel(regions, page.replicaId, (replicaId) => update({ replicaId }), controls),
  );
  show('rates', ratesPanel(timeline));
  if (!dev || !demo) return;
  show(
    'demo',
    demo.panel((region) => killSwitches(dev, region, send)),
  );
  show('links', linksPanel(dev, send, page.refusal));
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
  timeline.addGap(
    Date.now(),
    page.dev?.replicas.filter(({ gateway }) => !gateway),
  );
  update({ trouble: `Health is unknown: ${cause}` });
}

async function poll() {
  const late = setTimeout(loseView, LATE_MS, 'no answer yet');
  try {
    if (page.dev !== null) update({ dev: await devState() });
    timeline.add(await clusterView(), Date.now());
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

NARROW.addEventListener('change', () => update());
update();
await poll();
