// tsx clients/run-tests.ts AT_ONCE FILE...
// As `node --test`, which starts files by name, and so may leave the longest for the end.
import { readFileSync } from 'node:fs';
import { basename, resolve } from 'node:path';
import { run } from 'node:test';
import { spec } from 'node:test/reporters';

/** Those that take over a minute, longest first. A run ends with each file's time. */
const LONGEST: string[] = [];

const rank = (file: string) =>
  LONGEST.indexOf(basename(file, '.test.ts')) + 1 || LONGEST.length + 1;

const hasMarks = (file: string) => readFileSync(file, 'utf8').includes("/marks.ts'");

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
