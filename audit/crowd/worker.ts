/** A process that holds some of a crowd's clients, and keeps its own share of the record. */
import { appendRecord } from '../archive.ts';
import type { Address } from '../clients/transport.ts';
import { Random } from '../random.ts';
import { emptyRun, type Settings } from '../record.ts';
import { watchOwnStalls } from '../world/stalls.ts';
import { Audience } from './audience.ts';
import { Loiterers } from './loiterers.ts';
import { Press } from './press.ts';

export interface Setup {
  name: string;
  settings: Settings;
  replicas: Address[];
}

export interface Call {
  id: number;
  role: keyof Roles;
  method: string;
  args: unknown[];
}

export type Roles = typeof roles;

const { name, settings, replicas }: Setup = JSON.parse(process.argv[2] ?? '');
const run = emptyRun(settings);
const random = new Random(`${settings.seed} ${settings.part}/crowd`);
const stopWatching = watchOwnStalls(name, (stall) => run.stalls.push(stall));

const roles = {
  audience: new Audience(run, random, replicas),
  press: new Press(run, random, replicas),
  loiterers: new Loiterers(),
  scribe: {
    async save(file: string): Promise<void> {
      stopWatching();
      appendRecord(file, run);
    },
  },
};

process.on('message', async ({ id, role, method, args }: Call) => {
  const result = await Reflect.apply(Reflect.get(roles[role], method), roles[role], args);
  process.send?.({ id, result });
});
