/** A process that plays one part, in namespaces that main.ts made for it, and writes its record. */
import { mkdirSync, rmSync } from 'node:fs';
import { appendRecord, recordFile } from './archive.ts';
import { finishIndexers, startIndexers } from './clients/indexer.ts';
import { Load } from './clients/load.ts';
import { Crowd } from './crowd/crowd.ts';
import { PARTS, type Part, type PartName } from './parts/parts.ts';
import { Random } from './random.ts';
import { emptyRun, note, now } from './record.ts';
import { Stage } from './stage.ts';
import { Cluster } from './world/cluster.ts';
import { exec } from './world/disk.ts';
import { watchOwnStalls } from './world/stalls.ts';

if (process.pid !== 1) throw new Error('this changes mounts and the firewall: run scripts/audit');
await exec('ip', ['link', 'set', 'lo', 'up']);
await exec('mount', ['-t', 'tmpfs', 'shm', '/dev/shm']);
await exec('mount', ['--make-rshared', '/']); // So that unmounting reaches every replica's view.

const [part, seed, folder] = process.argv.slice(2) as [PartName, string, string];
const { settings, blueprint, takesCensuses, feedOf, play }: Part = PARTS[part];
rmSync(folder, { recursive: true, force: true });
mkdirSync(folder, { recursive: true });

const run = emptyRun({ part, seed: Number(seed), ...settings });
const random = new Random(`${Number(seed)} ${part}`);
const announce = (scene: string) =>
  console.log(`${(now() / 1000).toFixed(1)}  ${new Date().toISOString()}  ${part}: ${scene}`);
const stopWatching = watchOwnStalls('clients', (stall) => run.stalls.push(stall));
const cluster = new Cluster(run, folder, blueprint);
const { restoredHome } = run.settings;
const lasting = cluster.regions.filter((home) => home !== restoredHome);
const load = new Load(run, cluster, lasting, random.fork('load'));
const restored = restoredHome
  ? new Load(run, cluster, [restoredHome], random.fork('restored'))
  : undefined;
const crowd = new Crowd(run, cluster.nodes, recordFile(folder));
try {
  announce('starting');
  await cluster.open();
  if (takesCensuses) await load.censusAfterForming();
  const ends = [cluster.nodes.slice(0, 1), cluster.nodes.slice(-1)].flat();
  const indexers = feedOf
    ? await startIndexers(run, feedOf, cluster.nodes, ends, random.fork('indexers'))
    : [];
  await Promise.all([load.start(), restored?.start()]);
  await play(new Stage(run, cluster, load, crowd, random.fork('script'), announce));
  announce('reading everything back');
  await crowd.windDown();
  const [heads] = await Promise.all([load.finish(), restored?.finish()]);
  await crowd.catchUp(heads);
  await finishIndexers(indexers);
} catch (error) {
  note(run, 'recovery', 'the run reaches its end', 'yes', error);
}
await Promise.all([load.stop(), restored?.stop(), crowd.stop()]);
await cluster.close();
stopWatching();
appendRecord(recordFile(folder), run);
await crowd.save();
announce('done');
process.exit(0);
