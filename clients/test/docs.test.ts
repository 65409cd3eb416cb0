// Runs the examples as the docs print them, in a project that installed the packed library.

import { deepEqual, equal } from 'node:assert/strict';
import { mkdirSync, readdirSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { Cluster, ROOT, until } from './cluster.ts';
import { java, output } from './programs.ts';
import { launchChromium, serveSite } from './web.ts';

let cluster: Cluster;
let project: string;

const run = (command: string, args: string[]) => output(project, command, args);

function save(page: string, name: string): string {
  writeFileSync(join(project, name), cluster.example(page, name));
  return join(project, name);
}

before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1');
  project = join(cluster.folder, 'project');
  mkdirSync(project);
  writeFileSync(join(project, 'package.json'), '{"type":"module"}');
  await output(ROOT, 'npm', ['pack', '--pack-destination', project]);
  const tarball = readdirSync(project).find((name) => name.endsWith('.tgz'));
  await run('npm', ['install', '--offline', '--no-audit', `./${tarball}`]);
  for (const name of ['node_modules/ws', 'node_modules/react'])
    symlinkSync(join(ROOT, name), join(project, name));
});
after(() => cluster.stop());

test('curl and both publishers write a topic, and the client reads it back exactly', async () => {
  const publish = async () => JSON.parse(await run('sh', [save('api.md', 'publish.sh')]));
  const receipt = await publish();
  deepEqual(await publish(), { ...receipt, seq: 1, duplicate: true });
  const history = async () => JSON.parse(await run('sh', [save('api.md', 'history.sh')]));
  await until(
    'the event is in the history',
    async () => (await history()).cursor === receipt.cursor,
  );
  equal(await run('node', [save('client.md', 'publish.mjs')]), '2 3');

  equal(await java(save('guides/java.md', 'Publish.java')), '4 5');

  const tail = () => run('node', [save('client.md', 'tail.mjs')]);
  await until('the last event reaches Sydney', async () => (await tail()).endsWith('null'));
  deepEqual((await tail()).split('\n'), [
    '1 {"card":7,"column":"done"}',
    '2 {"card":8,"column":"doing"}',
    '3 {"card":9007199254740993,"column":"todo"}',
    '4 {"card":8,"column":"done"}',
    '5 null',
  ]);
});

test('the package and its hooks load with require', async () => {
  const code = `console.log(typeof require('lantern-client').Lantern, typeof require('lantern-client/react').useBoard)`;
  equal(await run('node', ['--input-type=commonjs', '--eval', code]), 'function function');
});

test('a tool that does not read exports finds the package and its hooks', async () => {
  const at = (path: string) => `require('./node_modules/lantern-client${path}')`;
  const code = `console.log(typeof ${at('')}.Lantern, typeof ${at('/react')}.useBoard)`;
  equal(await run('node', ['--input-type=commonjs', '--eval', code]), 'function function');
});

test('the packed types accept right code and refuse wrong code', async () => {
  const code = `import { Lantern } from 'lantern-client';
    new Lantern({ addresses: [], WebSocket }).subscribe<{ card: number }>('a/b', {
      onEvent: ({ data }) => data.card.toFixed(),
      // @ts-expect-error: a reset has no data
      onReset: ({ data }) => data,
    });`;
  writeFileSync(join(project, 'typed.ts'), code);
  writeFileSync(join(project, 'typed.cts'), code);
  const options = ['--strict', '--noEmit', '--module', 'node16', 'typed.ts', 'typed.cts'];
  equal(await run(join(ROOT, 'node_modules/.bin/tsc'), options), '');
});

test('the five-minute board follows clicks, and resumes after a reload and a cut', async (t) => {
  const browser = await launchChromium(t);
  const site = await serveSite(t, {
    '/': () => cluster.example('getting-started.md', 'board.html'),
  });
  const [one, two] = [await browser.newPage(), await browser.newPage()];
  await Promise.all([one.goto(site), two.goto(site)]);
  await one.getByText('Design: todo').click();
  await two.getByText('Design: doing').click();
  await one.getByText('Design: done').waitFor();

  await two.goto('about:blank');
  await one.getByText('Build: todo').click();
  await one.getByText('Build: doing').waitFor();
  await two.goto(site);
  await two.getByText('Build: doing').waitFor();

  await cluster.control('cut', 'sydney');
  await one.getByText('cut_off').waitFor();
  await one.getByText('Ship: todo').click();
  await cluster.control('heal');
  await two.getByText('Ship: doing').waitFor();
  deepEqual(await two.locator('button').allTextContents(), [
    'Design: done',
    'Build: doing',
    'Ship: doing',
  ]);
});
