// The chart's example of two regions, with the keys of `lantern init`, on real processes.

import { deepEqual, equal, match } from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { connect, createServer } from 'node:net';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { end, LAUNCHER, ROOT, until } from './cluster.ts';
import { Containers } from './containers.ts';
import { sendPulse } from './outbox-rig.ts';
import { find, type Manifest, Pod, render, type Stores, secretOf } from './pods.ts';
import { Postgres } from './postgres.ts';
import { output } from './programs.ts';

const domain = (region: string) => `lantern-${region}.svc.cluster.local`;
const hostOf = (region: string, ordinal: number) =>
  `${region}-${ordinal}.${region}.${domain(region)}`;

test("the chart's two regions", async (t) => {
  const containers = new Containers(t);
  const folder = join(containers.folder, 'cluster');
  const config = join(folder, 'lantern.yaml');
  const regions = ['lisbon', 'sydney'];
  const counts = regions.map((region) => `--pods=${region}=3,${domain(region)}`);
  const gatewayHost = 'live.example';
  await output(ROOT, LAUNCHER, ['init', folder, ...counts, `--gateway-host=${gatewayHost}`]);
  for (const region of regions) for (const i of [0, 1, 2, 3]) containers.address(hostOf(region, i));

  const stores: Stores = { 'sydney-gateway-keys': secretOf(join(folder, 'gateway')) };
  const pods: Pod[] = [];
  const start = (host: string, owner: Manifest) => {
    const pod = new Pod(containers, host, owner, stores);
    pods.push(pod);
    return pod;
  };
  async function release(region: string, ...options: string[]) {
    const values = `--values=deploy/kubernetes/two-regions/${region}.yaml`;
    const given = [values, '--set=image=lantern:test', `--set-file=config=${config}`, ...options];
    const manifests = await render(region, '-n', `lantern-${region}`, ...given);
    stores[region] = find(manifests, 'ConfigMap', region).data;
    return manifests;
  }
  async function install(region: string) {
    stores[`${region}-keys`] = secretOf(join(folder, region));
    const manifests = await release(region);
    const set = find(manifests, 'StatefulSet');
    const replicas = Array.from({ length: set.spec.replicas }, (_, i) =>
      start(hostOf(region, i), set),
    );
    await start(`${region}-form`, find(manifests, 'Job')).main.output();
    for (const replica of replicas) await replica.ready();
    return { manifests, replicas: replicas as [Pod, Pod, Pod] };
  }
  const [lisbon, sydney] = await Promise.all([install('lisbon'), install('sydney')]);
  const lantern = (...args: string[]) => lisbon.replicas[0].exec('lantern', ...args).output();

  await t.test("a row in Lisbon's outbox reaches a viewer on Sydney's gateway", async (t) => {
    const postgres = await Postgres.create();
    t.after(() => postgres.remove());
    const manual = readFileSync(join(ROOT, 'docs/outbox.md'), 'utf8');
    await postgres.pool.query(/```sql tables.sql\n(.*?)```/s.exec(manual)?.[1] as string);
    const token = (await lantern('token', '--subscribe=*', '--publish=*', '--reset=*')).trim();
    stores['lisbon-outbox'] = { token, 'database-url': postgres.url };

    // Only root may listen on the service's own port.
    const { port } = find(lisbon.manifests, 'Service', '-clients').spec.ports[0];
    const relays = JSON.stringify(find(lisbon.manifests, 'Deployment')).replace(
      `:${port}"`,
      ':8443"',
    );
    const service = createServer((client) => {
      const server = connect(8080, containers.address(hostOf('lisbon', 1)));
      client.on('error', () => server.destroy()).pipe(server);
      server.on('error', () => client.destroy()).pipe(client);
    }).listen(8443, containers.address(`lisbon-clients.${domain('lisbon')}`));
    await once(service.unref(), 'listening');
    sendPulse(t, postgres.url);
    const relay = start('relay', JSON.parse(relays));
    t.after(() => end(relay.main.child));
    await start(gatewayHost, find(sydney.manifests, 'Deployment')).ready();
    await relay.ready();

    await postgres.pool.query(`insert into boards values ('lisbon/acme/plan', 1, '{}');
      insert into outbox values ('lisbon/acme/plan', 1, '{"card":7}')`);
    const tail = `lantern tail lisbon/acme/plan --cursor=0 --count=1 --ca=/keys/ca.pem --url=https://${gatewayHost}:8080`;
    const viewer = containers.run(gatewayHost, tail.split(' '), { LANTERN_TOKEN: token });
    await until('the viewer has an event', () => viewer.child.exitCode !== null);
    match(await viewer.output(), /"card":7/);
  });

  await t.test('a region grows by a line in the config, with no new key or restart', async () => {
    const withAnother = (line: string) => line + line.replaceAll('lisbon-2', 'lisbon-3');
    writeFileSync(config, readFileSync(config, 'utf8').replace(/.*lisbon-2.*\n/, withAnother));
    const set = find(await release('lisbon', '--is-upgrade'), 'StatefulSet');
    await release('sydney', '--is-upgrade');
    deepEqual(set.spec, { ...find(lisbon.manifests, 'StatefulSet').spec, replicas: 4 });

    for (const pod of pods) pod.mount();
    const added = start(hostOf('lisbon', 3), set);
    await added.ready();
    await until('it is a voter', () =>
      lantern('members', 'add', 'lisbon-3').then(
        () => true,
        () => false,
      ),
    );
    await until('it knows of four voters', async () =>
      /^lantern_voters 4/m.test(await (await fetch(`${added.admin}/metrics`)).text()),
    );
  });

  await t.test('the hook lets one pod of three stop, and holds the second back', async () => {
    const hook = (pod: Pod) => {
      const words = pod.container.lifecycle.preStop.exec.command;
      equal(words.at(-1), `sydney-staying.${domain('sydney')}.`);
      return pod.exec(...words.with(-1, 'localhost'));
    };
    const [first, second] = sydney.replicas;
    await hook(first).output();
    await end(first.main.child);
    await until('it is needed', async () => (await fetch(`${second.admin}/stopz`)).status === 409);

    const held = hook(second);
    await sleep(3_000);
    equal(held.child.exitCode, null);
    containers.write(second.host, '/tmp/stop-now', '');
    await held.output();
  });
});
