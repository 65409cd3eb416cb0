import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { readRecord, recordFile } from './archive.ts';
import { judge } from './judge/judge.ts';
import { exitCode, report } from './judge/report.ts';
import { PARTS, SCHEDULE } from './parts/parts.ts';
import type { Run } from './record.ts';
import { each } from './wait.ts';

/** Each part has its own mounts, ports and processes, so that several can play at once. */
async function play(part: string, seed: string, folder: string): Promise<void> {
  const namespaces = ['--mount', '--net', '--pid', '--mount-proc', '--fork', '--kill-child'];
  const node = [process.execPath, ...process.execArgv, 'audit/play.ts', part, seed, folder];
  const [code] = await once(
    spawn('unshare', [...namespaces, ...node], { stdio: 'inherit' }),
    'exit',
  );
  if (code !== 0) throw new Error(`the part ${part} left no record: exit ${code}`);
}

const { values } = parseArgs({
  options: {
    seed: { type: 'string', default: '1' },
    part: { type: 'string', multiple: true, default: Object.keys(PARTS) },
    out: { type: 'string', default: '.lantern/audit' },
    judge: { type: 'string', multiple: true },
    serial: { type: 'boolean', default: false },
  },
});
const { seed = '', part: parts = [], out = '' } = values;
if (!/^\d+$/.test(seed) || !parts.every((part) => Object.hasOwn(PARTS, part))) {
  console.error(
    `audit: --seed takes a whole number, and --part one of ${Object.keys(PARTS).join(', ')}`,
  );
  process.exit(64);
}

const folderOf = (part: string) => resolve(out, `${seed}-${part}`);
if (!values.judge) {
  for (const queues of values.serial ? [[SCHEDULE.flat(2)]] : SCHEDULE) {
    await each(queues, async (queue) => {
      for (const part of queue) if (parts.includes(part)) await play(part, seed, folderOf(part));
    });
  }
  console.log(`The records and the replicas' logs are in ${resolve(out)}`);
}

const runs: Run[] = [];
for (const file of values.judge ?? parts.map(folderOf).map(recordFile))
  runs.push(await readRecord(file));
const verdicts = judge(runs);
const isWhole = Object.keys(PARTS).every((part) => runs.some((run) => run.settings.part === part));
process.stdout.write(report(runs, verdicts), () => process.exit(exitCode(verdicts, isWhole)));
