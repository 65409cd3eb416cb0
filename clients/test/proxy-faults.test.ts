// The proxies' examples in front of stand-in servers that refuse publishes, or never answer them.

import { deepEqual, equal, match } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:http';
import { connect } from 'node:http2';
import { createServer as createSecureServer } from 'node:https';
import { type AddressInfo, createConnection, createServer as createTcpServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { after, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { freePort, until } from './cluster.ts';
import { output } from './programs.ts';
import { PROXIES, reloads, startProxy } from './proxies.ts';

const folder = mkdtempSync(join(tmpdir(), 'lantern-proxy-faults-'));
after(() => rmSync(folder, { recursive: true }));

const UPGRADE = 'Connection: upgrade\r\nUpgrade: viewer\r\n\r\n';

/** Passes health checks. It notes each publish, and answers it with this status, or never. */
async function standIn(t: TestContext, status: number | 'frozen' | 'dies', bodies: string[] = []) {
  const server = createServer(async (request, response) => {
    if (request.method !== 'POST') return void response.end();
    bodies.push(await text(request));
    if (status === 'dies') request.socket.destroy();
    else if (status !== 'frozen') response.writeHead(status).end('from a server');
  });
  server.on('upgrade', (_, socket) => {
    t.after(() => socket.destroy());
    socket.on('error', () => {}).write(`HTTP/1.1 101 Switching Protocols\r\n${UPGRADE}`);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { client: url, admin: url };
}

async function publish(url: string, body: string): Promise<number> {
  const signal = AbortSignal.timeout(30_000);
  return (await fetch(`${url}/v1/publish`, { method: 'POST', body, signal })).status;
}

function certificates() {
  const request = 'req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=test';
  const names = ['-addext', 'subjectAltName=IP:127.0.0.1,DNS:client.lantern.invalid'];
  execFileSync('openssl', [...request.split(' '), ...names], { cwd: folder, stdio: 'ignore' });
  const read = (name: string) => readFileSync(join(folder, name), 'utf8');
  return { 'ca.pem': read('ca.pem'), 'site.pem': read('ca.pem') + read('key.pem') };
}

for (const program of PROXIES) {
  test(`${program} takes a publish that got 503 to another server`, async (t) => {
    const stored: string[] = [];
    const servers = [await standIn(t, 503), await standIn(t, 200, stored)];
    const url = await startProxy(t, program, folder, servers);
    const bodies = Array.from({ length: 10 }, (_, i) => `event ${i}`);
    for (const body of bodies) equal(await publish(url, body), 200);
    deepEqual(stored, bodies);
  });

  test(`${program} passes on the body of the last 503, which may correct a clock`, async (t) => {
    const servers = [await standIn(t, 503), await standIn(t, 503), await standIn(t, 503)];
    const url = await startProxy(t, program, folder, servers);
    const reply = await fetch(`${url}/v1/publish`, { method: 'POST', body: 'event' });
    deepEqual([reply.status, await reply.text()], [503, 'from a server']);
  });

  test(`${program} stops at a server that dies with a publish which another refused`, async (t) => {
    const seen: string[] = [];
    const servers = [
      await standIn(t, 503),
      await standIn(t, 'dies', seen),
      await standIn(t, 'dies', seen),
    ];
    const url = await startProxy(t, program, folder, servers);
    const bodies = Array.from({ length: 10 }, (_, i) => `event ${i}`);
    for (const body of bodies) equal(await publish(url, body), 502);
    deepEqual(seen, bodies);
  });

  test(`${program} gives up on a frozen server, and does not send the publish again`, async (t) => {
    const seen: string[] = [];
    const servers = [await standIn(t, 'frozen', seen), await standIn(t, 'frozen', seen)];
    equal(await publish(await startProxy(t, program, folder, servers), 'event'), 504);
    deepEqual(seen, ['event']);
  });

  for (const protocol of ['--http1.1', '--http2']) {
    test(`${program} answers 502 when a server dies with a publish, for curl ${protocol}`, async (t) => {
      const pems = certificates();
      const seen: string[] = [];
      const tls = { cert: pems['site.pem'], key: pems['site.pem'] };
      const server = createSecureServer(tls, async (request, response) => {
        const body = await text(request);
        if (body) seen.push(body);
        if (body === 'fatal') request.socket.destroy();
        else response.end();
      });
      await once(server.listen(0, '127.0.0.1'), 'listening');
      t.after(() => server.close().closeAllConnections());
      const client = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
      const admin = (await standIn(t, 200)).admin;
      const url = await startProxy(t, program, folder, [{ client, admin }], pems);

      // Clients resend by themselves on a connection that has been used, so these share one.
      const bodies = ['first', 'second', 'fatal'];
      const options = [protocol, '-s', '--noproxy', '*', '--cacert', 'ca.pem', '-o', '/dev/null'];
      const calls = bodies.flatMap((body) => [
        '--next',
        ...options,
        ...['-w', '%{http_code} ', '-d', body, `${url}/v1/publish`],
      ]);
      equal(await output(folder, 'curl', calls.slice(1)), '200 200 502');
      deepEqual(seen, bodies);
    });
  }

  test(`${program} takes a client that was turned away before TLS to another server`, async (t) => {
    const pems = certificates();
    let turnedAway = 0;
    const busy = createTcpServer((socket) => {
      turnedAway++;
      socket.on('error', () => {}).once('data', () => socket.resetAndDestroy());
    });
    const tls = { cert: pems['site.pem'], key: pems['site.pem'] };
    const roomy = createSecureServer(tls, (_, response) => {
      response.setHeader('connection', 'close').end('served');
    });
    const { admin } = await standIn(t, 200);
    const servers = [];
    for (const server of [busy, roomy]) {
      await once(server.listen(0, '127.0.0.1'), 'listening');
      t.after(() => server.close());
      servers.push({
        client: `https://127.0.0.1:${(server.address() as AddressInfo).port}`,
        admin,
      });
    }
    const url = await startProxy(t, program, folder, servers, pems);

    const options = ['-s', '--noproxy', '*', '--cacert', 'ca.pem'];
    for (const request of [[`${url}/v1/ws`], [`${url}/v1/events`], ['-d1', `${url}/v1/publish`]]) {
      const before = turnedAway;
      while (turnedAway < before + 10) {
        equal(await output(folder, 'curl', [...options, ...request]), 'served');
      }
    }
  });

  test(`${program} offers no WebSockets over HTTP/2`, async (t) => {
    const pems = certificates();
    const url = await startProxy(t, program, folder, [await standIn(t, 200)], pems);

    const session = connect(url, { ca: pems['ca.pem'] });
    const [settings] = await once(session, 'remoteSettings');
    session.destroy();
    equal(settings.enableConnectProtocol, false);
  });
}

// HAProxy's health checks take dead servers out.
test('nginx keeps a 503 when the other servers are dead', async (t) => {
  const dead = `http://127.0.0.1:${await freePort()}`;
  const servers = [await standIn(t, 503), ...Array(2).fill({ client: dead, admin: dead })];
  const url = await startProxy(t, 'nginx', folder, servers);
  for (let i = 0; i < 6; i++) equal(await publish(url, 'event'), 503);
});

test('haproxy passes a publish on while other clients take all the room that it gives', async (t) => {
  const url = await startProxy(t, 'haproxy', folder, [await standIn(t, 200)]);
  const open = (request: string) => {
    const socket = createConnection(Number(new URL(url).port), '127.0.0.1');
    t.after(() => socket.destroy());
    socket.on('error', () => {}).write(request);
    return socket;
  };
  const GET = 'GET / HTTP/1.1\r\nHost: a\r\n\r\n';
  const backend = open(GET);
  await once(backend, 'data');
  let served = 0;
  for (let i = 0; i < 1_000; i++) open(GET).once('data', () => served++);
  await until('the proxy is full', () => served >= 799);
  backend.write('POST /v1/publish HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n1');
  match(String(await once(backend, 'data')), /^HTTP\/1.1 200/);
});

for (const program of PROXIES) {
  test(`${program} takes a new publisher however many viewers come`, async (t) => {
    const url = await startProxy(t, program, folder, [await standIn(t, 200)]);
    const statuses = new Set<string>();
    for (let i = 0; i < 900; i++) {
      const viewer = createConnection(Number(new URL(url).port), '127.0.0.1');
      t.after(() => viewer.destroy());
      viewer.on('error', () => {}).write(`GET /v1/ws HTTP/1.1\r\nHost: a\r\n${UPGRADE}`);
      const answer = await once(viewer, 'data', { signal: AbortSignal.timeout(30_000) });
      const status = String(answer).slice(9, 12);
      statuses.add(status);
      if (status !== '101') viewer.destroy();
    }
    deepEqual([...statuses, await publish(url, '1')], ['101', '503', 200]);
  });
}

test('haproxy answers a publish that is in flight while it is reloaded', async (t) => {
  const server = createServer(async (request, response) => {
    if (request.method === 'POST') {
      reloads.get(url)?.();
      await sleep(1_500);
    }
    response.end();
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  const client = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const url = await startProxy(t, 'haproxy', folder, [{ client, admin: client }]);
  equal(await publish(url, 'event'), 200);
});
