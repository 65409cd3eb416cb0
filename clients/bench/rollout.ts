// How long a rollout of two gateways leaves a viewer offline, behind each proxy. It fails past 2 s.
// Run it on a quiet machine: npm run bench:rollout

import { ok } from 'node:assert/strict';
import { test } from 'node:test';
import { PROXIES } from '../test/proxies.ts';
import { Audience, behindProxy, restartInTurn } from '../test/rollout.ts';

const GOAL_MS = 2000;

for (const program of PROXIES) {
  test(`behind ${program}`, async (t) => {
    const { gateways, url } = await behindProxy(t, program);
    for (const signal of ['SIGTERM', 'SIGKILL'] as const) {
      await t.test(signal, async (t) => {
        const audience = await Audience.gather(t, url, `local/${program}/${signal}`);
        await restartInTurn(gateways, audience, signal);
        for (const kind of ['socket', 'stream']) {
          const ofKind = audience.viewers.filter((viewer) => viewer.kind === kind);
          const worstMs = Math.round(Math.max(...ofKind.map(({ offlineMs }) => offlineMs)));
          t.diagnostic(`${kind}s were offline for up to ${worstMs} ms`);
          ok(worstMs < GOAL_MS, `the goal is ${GOAL_MS} ms`);
        }
      });
    }
  });
}
