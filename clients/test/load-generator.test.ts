import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { mkdtempSync, readdirSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster, LAUNCHER, ROOT } from './cluster.ts';
import { output } from './programs.ts';

interface Phase {
  counts: Record<string, number>;
  times: Record<string, { count: number }>;
  replicas: Record<string, { viewers: number; dropped: number; turnedAway: number }>;
}

const phasesIn = (file: string): Phase[] => JSON.parse(readFileSync(file, 'utf8')).phases;

/** Runs `lantern bench` on a dev cluster, and gives what it printed and its phases. */
async function bench(cluster: Cluster, ...settings: string[]) {
  const result = join(cluster.folder, 'result.json');
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const changes = ['publish.rate=100', 'settle_s=120', ...settings].flatMap((it) => ['--set', it]);
  const args = ['bench', '--config', config, '--out', result, ...changes];
  return { text: await output(ROOT, LAUNCHER, args), phases: phasesIn(result) };
}

test('a generator that stalls in a storm says that it spoiled the run', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
  t.after(() => cluster.stop());
  const workers = '$(pgrep -P $PPID -x java)';
  const stall = `kill -STOP ${workers}; sleep 5; kill -CONT ${workers}`;

  const { text } = await bench(
    cluster,
    `phases=[{name: away, seconds: 2, away: 0.5}, {name: last-second, seconds: 1, away: 0.5, begin: '${stall}'},
      {name: return, seconds: 8}]`,
  );

  match(text, /^Nothing lost: .*THE GENERATOR SPOILED .*return/m);
});

test('the viewers of a lost region move to another, and a flood is counted apart', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1');
  t.after(() => cluster.stop());
  const dev = (order: string) => `${LAUNCHER} dev ${order} --data ${join(cluster.folder, 'dev')}`;

  const { phases } = await bench(
    cluster,
    'viewers.count=40',
    'flood.rate=50',
    `phases=[{name: calm, seconds: 3, flood: true},
      {name: lost, seconds: 20, home: sydney, rate: 0, begin: '${dev('kill sydney-1')}', end: '${dev('start sydney-1')}'}]`,
  );

  const [calm, lost] = phases as [Phase, Phase];
  ok((calm.counts.FLOOD_STORED ?? 0) + (lost.counts.FLOOD_STORED ?? 0) > 0);
  ok(Math.abs((calm.counts.SCHEDULED ?? 0) - 300) < 100, 'the flood is not among these');
  equal(lost.replicas['sydney/sydney-1']?.dropped, 20);
  equal(lost.times.MOVE?.count, 20);
  equal(lost.replicas['lisbon/lisbon-1']?.viewers, 40);
});

test('a run on many machines is played by one command on each, and gathered', async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-machines-'));
  t.after(() => rmSync(folder, { recursive: true }));

  const report = await output(ROOT, 'bench/machines/rehearse', [folder]);

  match(report, /^Found 6 hosts of 6/m);
  match(report, /^Nothing lost/m);
  match(report, /Cores of the 3 servers with viewers, and of the 2 load hosts/);
  match(report, /^ {2}C\d CompilerThre( +\d\.\d\d){5}$/m);
  const run = join(folder, 'results', ...readdirSync(join(folder, 'results')));
  const faults = readFileSync(join(run, 'sydney-3', 'notes.txt'), 'utf8').match(/kill|start/g);
  deepEqual(faults, ['kill', 'start']);
  const phases = phasesIn(join(run, 'lisbon-publisher-1', 'result.json'));
  const stormed = phases.map(({ times }) => (times.CATCH_UP?.count ?? 0) > 0);
  deepEqual(stormed, [false, false, true, false, false]);
  ok(phases.some(({ replicas }) => replicas['sydney/sydney-3']?.dropped));
});
