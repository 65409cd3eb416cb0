// The proxies' examples in front of what `lantern init` writes: TLS, tokens and three replicas.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { type AddressInfo, connect, createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { answers, end, freePort, LAUNCHER, until } from './cluster.ts';
import { output } from './programs.ts';
import { PROXIES, startProxy } from './proxies.ts';
import { launchChromium, serveSite } from './web.ts';

const folder = mkdtempSync(join(tmpdir(), 'lantern-proxies-'));
const read = (name: string) => readFileSync(join(folder, name), 'utf8');
const lantern = (...args: string[]) => output(folder, LAUNCHER, args);
const replicas: { client: string; admin: string }[] = [];
const processes: ChildProcess[] = [];
let token: string;

before(async () => {
  await lantern('init', '.');
  let config = read('lantern.yaml');
  for (const [usual] of config.matchAll(/127\.0\.0\.1:\d+"/g)) {
    config = config.replace(usual, `127.0.0.1:${await freePort()}"`);
  }
  writeFileSync(join(folder, 'lantern.yaml'), config);
  await lantern('init', '.');
  for (const [, id, client, admin] of config.matchAll(
    /id: (.+?), client: "(.+?)".*admin: "(.+?)"/g,
  )) {
    replicas.push({ client: `https://${client}`, admin: `http://${admin}` });
    const args = `serve --config ${id}/lantern.yaml --replica ${id} --data data/${id}`.split(' ');
    const env = {
      ...process.env,
      LANTERN_FORM: '1',
      JAVA_OPTS: '-Xmx256m -XX:TieredStopAtLevel=1',
    };
    processes.push(spawn(LAUNCHER, args, { cwd: folder, env, stdio: 'ignore' }));
  }
  token = await lantern('token', '--subscribe=*', '--publish=*');
  for (const { admin } of replicas) await until('it is ready', () => answers(`${admin}/readyz`));
});
after(async () => {
  await Promise.all(processes.map((process) => end(process, 'SIGKILL')));
  rmSync(folder, { recursive: true });
});

/** Passes TCP on to each replica's client port, and counts the connections. */
async function counted(t: TestContext) {
  const counter = { connections: 0, replicas: structuredClone(replicas) };
  for (const replica of counter.replicas) {
    const port = Number(new URL(replica.client).port);
    const server = createServer({ noDelay: true }, (near) => {
      counter.connections++;
      const far = connect({ port, host: '127.0.0.1', noDelay: true });
      near.on('error', () => far.destroy()).pipe(far);
      far.on('error', () => near.destroy()).pipe(near);
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    t.after(() => void server.close());
    replica.client = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }
  return counter;
}

for (const program of PROXIES) {
  test(`${program} passes sockets, many streams, long URLs and large publishes, on few connections`, async (t) => {
    const counter = await counted(t);
    const url = await startProxy(t, program, folder, counter.replicas, {
      'ca.pem': read('ca.pem'),
      'site.pem': read('local-1/client-cert.pem') + read('local-1/client-key.pem'),
    });
    const page = await (await launchChromium(t)).newPage({ ignoreHTTPSErrors: true });
    await page.goto(await serveSite(t, { '/': () => '<!doctype html>' }));
    const topic = `local/${program}/${'é'.repeat(116)}`;
    await page.evaluate(`(async () => {
      const [url, token, topic] = ${JSON.stringify([url, token, topic])};
      const { Lantern, Publisher } = await import(url + '/v1/client.js');
      const options = { addresses: [url], token };
      const publisher = new Publisher(options);
      window.publish = async (count) => { while (count--) await publisher.publish(topic + 0, count); };
      window.viaSocket = new Promise((onEvent) =>
        new Lantern(options).subscribe(topic + 0, { cursor: '0', onEvent, onReset: onEvent }));
      window.viaStream = () => new Promise((resolve) => {
        const query = new URLSearchParams({ access_token: token, cursor: Array(32).fill(0).join() });
        for (let i = 0; i < 32; i++) query.append('topic', topic + i);
        const source = new EventSource((url + '/v1/events?' + query + '&pad=').padEnd(31_500, 'x'));
        source.onmessage = ({ data }) => /"event"|"error"/.test(data) && resolve(JSON.parse(data).type);
        source.onerror = () => resolve('failed');
      });
      window.publishLarge = async () => (await fetch(url + '/v1/publish', {
        method: 'POST',
        headers: { authorization: 'Bearer ' + token },
        body: JSON.stringify(Array(16).fill({ topic: topic + 'L', data: 'x'.repeat(250_000) })),
      })).status;
    })()`);

    await page.evaluate('publish(60)');
    ok(counter.connections < 15, `${counter.connections} connections for 60 publishes`);
    equal(await page.evaluate('viaSocket.then(({ seq }) => seq)'), 1);
    // Without HTTP/2, the seventh would hang.
    const streams = await page.evaluate('Promise.all(Array.from({ length: 8 }, viaStream))');
    deepEqual(streams, Array(8).fill('event'));
    equal(await page.evaluate('publishLarge()'), 200);
  });
}
