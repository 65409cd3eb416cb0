// The Compose file's replicas and Prometheus as real processes, and the dashboard's queries on them.

import { equal, ok } from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { basename, join } from 'node:path';
import { test } from 'node:test';
import { answers, ROOT, until } from './cluster.ts';
import { Containers } from './containers.ts';
import { output } from './programs.ts';

const read = (path: string) => readFileSync(path, 'utf8');

test('the Compose file forms a region, and every panel of the dashboard has its data', async (t) => {
  const containers = new Containers(t);
  const args = ['-f', 'deploy/compose/compose.yaml', 'config', '--format=json'];
  const { services, configs } = JSON.parse(await output(ROOT, 'docker-compose', args));
  for (const name of Object.keys(services)) containers.address(name);
  const start = (name: string) => {
    for (const { source, target } of services[name].configs) {
      containers.write(name, target, read(configs[source].file));
    }
    return containers.run(name, ['lantern', ...services[name].command], services[name].environment);
  };
  for (const name of Object.keys(services.form.depends_on)) start(name);
  await start('form').output();

  for (const { source, target } of services.prometheus.volumes) {
    const text = read(source).replace(/local-\d/g, (host) => containers.address(host));
    containers.write('prometheus', `/keys/${basename(target)}`, text);
  }
  const flags =
    '--config.file=/keys/prometheus.yml --storage.tsdb.path=/data --web.listen-address=0.0.0.0:9400';
  const prometheus = `http://${containers.address('prometheus')}:9400`;
  containers.run('prometheus', ['prometheus', ...flags.split(' ')], {});
  await until('Prometheus is ready', () => answers(`${prometheus}/-/ready`));

  const publish = `http://${containers.address('local-1')}:8080/v1/publish`;
  const manual = read(join(ROOT, 'docs/monitoring.md')) + read(join(ROOT, 'docs/outbox.md'));
  const { panels } = JSON.parse(read(join(ROOT, 'deploy/grafana/lantern.json')));
  for (const { title, targets = [], fieldConfig } of panels) {
    for (const { expr } of targets) {
      for (const [name] of expr.matchAll(/lantern_\w+/g)) {
        ok(new RegExp(`\`${name.replace(/_bucket$/, '')}\\b`).test(manual), `${name} is no metric`);
      }
      const query = expr.replaceAll('$region', 'local').replaceAll('$__rate_interval', '1m');
      await until(`"${title}" has data`, async () => {
        const headers = { 'content-type': 'application/json' };
        await fetch(publish, { method: 'POST', headers, body: '{"topic":"local/a/b","data":1}' });
        const url = `${prometheus}/api/v1/query?${new URLSearchParams({ query })}`;
        const { error, data } = await (await fetch(url)).json();
        equal(error, undefined);
        // A panel that is empty in a calm, lone region says so.
        return data.result.length > 0 || fieldConfig.defaults.noValue;
      });
    }
  }
});
