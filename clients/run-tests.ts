// tsx clients/run-tests.ts AT_ONCE FILE...
// As `node --test`, which starts files by name, and so may leave the longest for the end.
import { readFileSync } from 'node:fs';
import { basename, resolve } from 'node:path';
import { run } from 'node:test';
import { spec } from 'node:test/reporters';

/** The files that take minutes, longest first. The others follow by name. */
const LONGEST = `held-bytes outbox-mistakes outbox outbox-migrations restores guides load-generator
  rollout support-doubts outbox-clocks forming outbox-owners install outbox-lag console seals
  residency outbox-moves outbox-strangers keeping outbox-deletions outbox-resets browser random-restores
  outbox-recipe change-log revoking cluster api stale-snapshots outbox-rights`.split(/\s+/);

const rank = (file: string) =>
  LONGEST.indexOf(basename(file, '.test.ts')) + 1 || LONGEST.length + 1;

const MARKS = { 'known-bugs': 'knownBug(', 'outside-fault-model': 'outsideFaultModel(' };

const hasMarks = (file: string) =>
  Object.entries(MARKS).some(
    ([group, call]) =>
      process.env.MARKED?.includes(group) && readFileSync(file, 'utf8').includes(call),
  );

const [atOnce, ...named] = process.argv.slice(2);
const files = named
  .filter((file) => !process.env.MARKED || hasMarks(file))
  .sort((a, b) => rank(a) - rank(b))
  .map((file) => resolve(file));

run({ files, concurrency: Number(atOnce) })
  .on('test:fail', ({ todo }) => {
    if (!todo) process.exitCode = 1;
  })
  .compose(new spec())
  .pipe(process.stdout);
