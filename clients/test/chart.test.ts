// What the Helm chart renders, and what it refuses. chart-regions.test.ts runs it.

import { deepEqual, doesNotMatch, equal, match, notEqual, ok, rejects } from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { LAUNCHER, ROOT } from './cluster.ts';
import { find, type Manifest, render } from './pods.ts';
import { output } from './programs.ts';

const folder = mkdtempSync(join(tmpdir(), 'lantern-chart-'));
const config = join(folder, 'lantern.yaml');
const usual = ['-n', 'lantern', '--set=image=lantern:test', `--set-file=config=${config}`];
const named = (items: Manifest[], name: string) => items.find((item) => item.name === name);

before(() => output(folder, LAUNCHER, ['init', '.', '--pods', 'lisbon=5']));
after(() => rmSync(folder, { recursive: true }));

test('the chart passes the linter, with every part on', async () => {
  const parts = '--set=gateways.enabled=true,outbox.enabled=true,monitoring.enabled=true';
  const renamed = join(folder, 'renamed.yaml');
  writeFileSync(renamed, readFileSync(config, 'utf8').replaceAll('lisbon', 'test-release'));
  const args = ['lint', '--strict', 'deploy/kubernetes/chart', ...usual, parts];
  match(
    await output(ROOT, 'helm', [...args, `--set-file=config=${renamed}`]),
    / 0 chart.s. failed/,
  );
});

// These are the steps that the simulator's RollingRestartTest shows to be safe.
test('a rollout takes no pod until the last one votes, and this one can be spared', async () => {
  const { spec } = find(await render('lisbon', ...usual, '--set=replicas.cores=3'), 'StatefulSet');
  const [replica] = spec.template.spec.containers;

  equal(spec.replicas, 5);
  equal(spec.updateStrategy, undefined, 'the default takes one pod at a time');
  equal(replica.startupProbe.httpGet.path, '/votez?non_voter=ok');
  match(replica.lifecycle.preStop.exec.command.join(), /GET \/stopz/);
  match(JSON.stringify(spec.template.metadata), /safe-to-evict":"false"/);
  equal(replica.resources.requests.cpu, '3');
  match(named(replica.env, 'JAVA_OPTS').value, /ActiveProcessorCount=3/);
});

test('the rollback guard has a volume of its own that outlives the pod', async () => {
  const { spec } = find(await render('lisbon', ...usual), 'StatefulSet');
  const [replica] = spec.template.spec.containers;
  const place = named(replica.env, 'CACHE_DIRECTORY').value;
  const mount = replica.volumeMounts.find(({ mountPath }: Manifest) => mountPath === place);

  ok(spec.volumeClaimTemplates.some(({ metadata }: Manifest) => metadata.name === mount.name));
  ok(!replica.args.join().includes(`--data=${place}`));
});

test('only a job that is kept orders the region to form, and not in an upgrade', async () => {
  const manifests = await render('lisbon', ...usual);
  const job = find(manifests, 'Job').spec;
  const { args } = job.template.spec.containers[0];
  const pod = find(manifests, 'StatefulSet').spec.template;

  equal(args[0], 'form');
  ok(!args.includes('--accept-loss'));
  equal(job.ttlSecondsAfterFinished, undefined, 'the next apply would run it again');
  notEqual(pod.metadata.labels.app, job.template.metadata.labels.app);
  equal(pod.spec.initContainers, undefined);
  doesNotMatch(JSON.stringify(pod), /--form|LANTERN_FORM/);
  equal(find(await render('lisbon', ...usual, '--is-upgrade'), 'Job'), undefined);
});

test('only the client port is open to everyone, even with no operators listed', async () => {
  for (const options of [[], ['--set-json=networkPolicy.operators=[]']]) {
    const { ingress } = find(await render('lisbon', ...usual, ...options), 'NetworkPolicy').spec;
    const open = ingress.filter((rule: Manifest) => !rule.from?.length);
    deepEqual(open, [{ ports: [{ port: 8080 }] }]);
  }
});

test('a config file from Windows reaches the pods as it is', async () => {
  const saved = `\uFEFF${readFileSync(config, 'utf8').replaceAll('\n', '\r\n')}`;
  writeFileSync(join(folder, 'saved.yaml'), saved);
  const manifests = await render('lisbon', ...usual, `--set-file=config=${folder}/saved.yaml`);
  equal(find(manifests, 'ConfigMap').data['lantern.yaml'], saved);
});

test('a mistake is refused with its cause', async () => {
  const edited = (edit: (text: string) => string) => {
    writeFileSync(join(folder, 'edited.yaml'), edit(readFileSync(config, 'utf8')));
    return render('lisbon', ...usual, `--set-file=config=${folder}/edited.yaml`);
  };
  await rejects(render('lantern', ...usual), /name the release one of: lisbon/);
  await rejects(render('lisbon', ...usual, '-n', 'default'), /in the namespace default it is/);
  await rejects(render('lisbon', ...usual, '--set=image='), /give the image/);
  await rejects(render('lisbon', ...usual, '--set=gateway.enabled=true'), /gateway.* not allowed/);
  await rejects(render('lisbon', '--set=image=a', `--set=config=${config}`), /--set-file config=/);
  await rejects(
    edited((text) => text.replace(/.*lisbon-1.*\n/, '')),
    /where the pod is lisbon-1/,
  );
  await rejects(
    edited((text) => `${text}  far: [{id: far-1, peer: "a:1"}]`),
    /far-1 .* shut out/,
  );
});
