import { equal } from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { LAUNCHER } from './cluster.ts';

async function collectorWith(variables: Record<string, string>) {
  const JAVA_OPTS = `-XX:ActiveProcessorCount=1 -Xlog:gc:stdout ${variables.JAVA_OPTS ?? ''}`;
  const env = { ...process.env, ...variables, JAVA_OPTS };
  const { stdout } = await promisify(execFile)(LAUNCHER, ['--version'], { env });
  return /Using (\w+)/.exec(stdout)?.[1];
}

test('a machine of one processor gets G1 too', async () => {
  equal(await collectorWith({}), 'G1');
  equal(await collectorWith({ JAVA_OPTS: '-XX:+UseGCOverheadLimit' }), 'G1');
});

test('a collector that the operator names wins', async () => {
  equal(await collectorWith({ JAVA_OPTS: '-XX:+UseSerialGC' }), 'Serial');
  equal(await collectorWith({ JAVA_TOOL_OPTIONS: '-XX:+UseParallelGC' }), 'Parallel');
  equal(await collectorWith({ _JAVA_OPTIONS: '-XX:+UseParallelGC' }), 'Parallel');
});
