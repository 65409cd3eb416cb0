// What an operator runs beside the replicas: `status`, `prepare` and the alert rules.

import { equal, match, rejects } from 'node:assert/strict';
import { spawn, spawnSync } from 'node:child_process';
import { copyFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { fires } from './alerts.ts';
import { answers, Cluster, end, freePort, LAUNCHER, ROOT, until } from './cluster.ts';
import { output } from './programs.ts';

function temporaryFolder(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-tools-'));
  t.after(() => rmSync(folder, { recursive: true }));
  return folder;
}

test("status names a gateway's bad key file", async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--auth');
  t.after(() => cluster.stop());
  const own = temporaryFolder(t);
  for (const file of ['lisbon.yaml', 'jwt.key']) {
    copyFileSync(join(cluster.folder, 'dev', file), join(own, file));
  }
  const admin = `127.0.0.1:${await freePort()}`;
  const client = `127.0.0.1:${await freePort()}`;
  const flags = ['--region', 'lisbon', '--admin', admin, '--client', client];
  const gateway = spawn(LAUNCHER, ['gateway', '--config', join(own, 'lisbon.yaml'), ...flags], {
    stdio: 'ignore',
  });
  t.after(() => end(gateway, 'SIGKILL'));
  await until('the gateway is ready', () => answers(`http://${admin}/readyz`));

  writeFileSync(join(own, 'jwt.key'), '');
  await until('the gateway has noticed', async () =>
    /^lantern_key_troubles 1/m.test(await (await fetch(`http://${admin}/metrics`)).text()),
  );

  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  await until('status names it', () =>
    /jwt\.key/.test(
      spawnSync(LAUNCHER, ['status', '--config', config], { encoding: 'utf8' }).stdout,
    ),
  );
});

const PREPARE = `export JAVA_HOME=$0; source scripts/lock.sh; source scripts/cache.sh
  prepare "$0" lantern`;

/** Makes an installation whose JVM's cache is a copy of the jar. */
function install(folder: string, jar: string, thenRun = 'true'): void {
  mkdirSync(join(folder, 'bin'), { recursive: true });
  writeFileSync(join(folder, 'release'), 'JAVA_VERSION="25"');
  writeFileSync(join(folder, 'lantern.jar'), jar);
  const java = `#!/bin/sh
    cp "$JAVA_HOME/lantern.jar" "$JAVA_HOME/training/new.aot"; ${thenRun}`;
  writeFileSync(join(folder, 'bin', 'java'), java, { mode: 0o755 });
}

/** Prepares such an installation, and gives its cache's text. */
async function prepare(folder: string, jar: string, thenRun = 'true'): Promise<string> {
  install(folder, jar, thenRun);
  const script = `${PREPARE} && cache_of "$0"`;
  return readFileSync(await output(ROOT, 'bash', ['-c', script, folder]), 'utf8');
}

test('prepare trains again after an upgrade in the same folder', async (t) => {
  const folder = temporaryFolder(t);
  for (const build of ['the old build', 'a newer and larger build']) {
    equal(await prepare(folder, build), build);
  }
});

test('prepare says where its cache is, also when it has nothing to do', async (t) => {
  const folder = temporaryFolder(t);
  install(folder, 'a build');
  for (const isFirst of [true, false]) {
    const said = await output(ROOT, 'bash', ['-c', `${PREPARE} 2>&1`, folder]);
    equal(said.includes('training the JVM'), isFirst);
    match(said, /lantern: prepared; .*\.aot$/m);
  }
});

test('prepare keeps the cache of a training that ends early, and fails if there is none', async (t) => {
  equal(await prepare(temporaryFolder(t), 'a build', 'exit 1'), 'a build');
  await rejects(prepare(temporaryFolder(t), 'a build', 'rm "$JAVA_HOME/training/new.aot"; exit 1'));
});

/** Whether the shipped rules page once these answers to a scrape have stood for eight minutes. */
function pagesForOneFailure(scrapes: string[]): boolean {
  return fires(
    'LanternOneFailureFromOutage',
    scrapes.flatMap((text, replica) =>
      [...text.matchAll(/^(lantern_\w+) ([\d.]+)$/gm)].map(([, name, value]) => ({
        series: `${name}{region="lisbon",instance="${replica}"}`,
        values: `${value}x10`,
      })),
    ),
  );
}

test('a region of three pages when one voter answers scrapes, but not its neighbours', {
  skip: spawnSync('promtool', ['--version']).status !== 0 && 'needs promtool',
}, async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3');
  t.after(() => cluster.stop());
  const scrape = (count: number) =>
    Promise.all(
      cluster.replicas
        .slice(0, count)
        .map(async ({ admin }) => (await fetch(`${admin}/metrics`)).text()),
    );
  let well: string[] = [];
  await until('nothing pages', async () => {
    well = await scrape(3);
    return !pagesForOneFailure(well);
  });

  await cluster.control('pause', 'lisbon-3');

  await until('it pages', async () => pagesForOneFailure([...(await scrape(2)), ...well.slice(2)]));
  await cluster.control('resume', 'lisbon-3');
});
