// Gateways are restarted in turn behind the proxies' examples, while viewers watch and arrive.
// It counts connections, which a busy machine does not change. clients/bench/rollout.ts times them.

import { ok } from 'node:assert/strict';
import { readdirSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { PROXIES } from './proxies.ts';
import { Audience, behindProxy, folder, read, restartInTurn, token } from './rollout.ts';

const OUTAGE_MS = 2_000;

/** A stop may take a viewer's connection, but its very next attempt must reach a gateway. */
function checkSetbacks({ viewers }: Audience, stops: number): void {
  for (const { kind, setbacks, story } of viewers) {
    const cost = `${stops} stops cost a ${kind} ${setbacks} connections or attempts`;
    ok(setbacks <= stops, [cost, ...story].join('\n'));
  }
}

for (const program of PROXIES) {
  test(`behind ${program}`, async (t) => {
    const { gateways, url } = await behindProxy(t, program);

    for (const signal of ['SIGTERM', 'SIGKILL'] as const) {
      await t.test(`each restart by ${signal} costs a viewer one connection at most`, async (t) => {
        const audience = await Audience.gather(t, url, `local/${program}/${signal}`);
        await restartInTurn(gateways, audience, signal);
        checkSetbacks(audience, gateways.length);
        ok(
          audience.viewers.some(({ setbacks }) => setbacks > 0),
          'no viewer was disturbed at all',
        );
      });
    }

    await t.test('while one gateway stays down, the other serves everyone', async (t) => {
      const audience = await Audience.gather(t, url, `local/${program}/down`);
      await gateways[0].stop('SIGKILL');
      await audience.arrive();
      await audience.catchUp();
      checkSetbacks(audience, 1);
      await gateways[0].start();
    });

    await t.test('streams outlast an outage, and their tokens reach no log', async (t) => {
      const audience = await Audience.gather(t, url, `local/${program}/outage`);
      for (const gateway of gateways) await gateway.stop('SIGKILL');
      await sleep(OUTAGE_MS);
      await gateways[0].start();
      await audience.catchUp();
      for (const name of readdirSync(folder).filter((name) => name.startsWith('nginx-'))) {
        ok(!read(`${name}/error.log`).includes(token), 'the error log holds a token');
      }
    });
  });
}
