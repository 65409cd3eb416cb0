// A page that has just loaded, in Chromium, is `live` only on a heartbeat's word.

import { deepEqual } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { Rig } from './outbox-rig.ts';
import { render } from './react.ts';

let rig: Rig;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

for (const transport of ['sockets', 'streams']) {
  test(`a new page is never live while its board's rows are late, on ${transport}`, async (t) => {
    const [late, timely] = [`lisbon/${transport}/late`, `lisbon/${transport}/timely`];
    const token = rig.cluster.token(3_600, [timely, 'lisbon/_outbox/*', 'sydney/_outbox/*']);
    writeFileSync(join(rig.cluster.folder, transport), token);
    rig.startRelay(t, { tokenFile: transport });
    await rig.heartbeat();
    await Promise.all([rig.edit(late), rig.edit(timely)]);
    for (let beats = 0; beats < 3; beats++) await rig.heartbeat();
    const { page } = await render(
      t,
      rig.cluster,
      `import { Lantern } from 'lantern-client';
      ${rig.cluster.example('client.md', 'follow.mjs')}
      const App = () => null;
      // The page's own site refuses sockets.
      class Blocked extends WebSocket { constructor() { super('ws://' + location.host); } }
      window.states = { late: [], timely: [] };
      window.show = (name) => {
        window.lantern ??= new Lantern({
          addresses, token: '${rig.cluster.token(600)}', WebSocket: ${transport === 'sockets' ? 'WebSocket' : 'Blocked'},
        });
        const onState = (state) => states[name].push(state);
        openBoard(lantern, 'lisbon/${transport}/' + name, () => get('/' + name), () => {}, onState);
      };`,
      { '/late': () => rig.fetchBoard(late), '/timely': () => rig.fetchBoard(timely) },
    );
    await page.evaluate(`show('late')`);
    await page.waitForFunction(`states.late.includes('lagging')`);
    await page.evaluate(`show('timely')`);
    await page.waitForFunction(`states.timely.includes('live')`);
    deepEqual(await page.evaluate(`states.late.filter((state) => state === 'live')`), []);
  });
}
