// Every library plays every case. The cases mostly wait, so one library's run side by side.

import { after, before, describe, test } from 'node:test';
import { Adapter } from './adapter.ts';
import { LIBRARIES } from './libraries.ts';
import { PUBLISHING } from './publishing.ts';
import { READING_FEEDS } from './reading-feeds.ts';
import { REVOKING } from './revoking.ts';
import { ScriptedServer } from './scripted-server.ts';
import { SUBSCRIBING } from './subscribing.ts';

const ALL_CASES = { ...PUBLISHING, ...REVOKING, ...SUBSCRIBING, ...READING_FEEDS };

for (const { name, command, cases = ALL_CASES } of LIBRARIES) {
  describe(name, { concurrency: 16 }, () => {
    let program: string[];
    let adapter: Adapter;
    before(async () => {
      program = await command();
      adapter = new Adapter(program);
      await adapter.send('close', { of: 0 }).first();
    });
    after(() => adapter.stop());

    for (const [rule, play] of Object.entries(cases)) {
      test(rule, async (t) => {
        const server = await ScriptedServer.start(t);
        const { addresses } = server;
        await play({
          t,
          server,
          open: (settings) => adapter.open(t, { addresses, ...settings }),
          openAlone() {
            const own = new Adapter(program);
            const client = own.open(t, { addresses });
            t.after(() => own.stop());
            return client;
          },
        });
      });
    }
  });
}
