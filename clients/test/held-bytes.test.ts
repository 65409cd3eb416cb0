import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { connect, type Socket } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { answers, end, freePort, LAUNCHER, signToken, until } from './cluster.ts';

// A replica with a small heap has all its sockets filled, in turn, with each way in which a
// connection can keep bytes. SEED varies the sizes, and the order of the last test's mixture.

const HEAP_MIB = 48;
const SOCKETS = (HEAP_MIB * 1024) / 8;
const SECRET = 'a secret for the held-bytes tests';

let seed = Number(process.env.SEED ?? 1);
function draw(below: number): number {
  seed = (seed * 48271) % 0x7fffffff;
  return seed % below;
}

const filler = () => 'x'.repeat(24_000 + draw(8000));
const token = (sub: string, topics = ['lisbon/crowd/*']) =>
  signToken(SECRET, 3600, { sub, lantern: { subscribe: topics, publish: topics } });
const manyPatterns = (n: number) =>
  token(`user-${n}`, [
    'lisbon/crowd/*',
    ...Array.from({ length: 300 + draw(100) }, (_, i) => `lisbon/crowd/board-${i}`),
  ]);
const wildcards = ['lisbon/crowd/*', ...'abcdefghijklmn'];
const head = (line: string, ...headers: string[]) =>
  `${[`${line} HTTP/1.1`, 'Host: lantern', ...headers].join('\r\n')}\r\n\r\n`;
const bearer = (jwt: string) => `Authorization: Bearer ${jwt}`;
const chunked = (...headers: string[]) =>
  head('GET /v1/homes', 'Transfer-Encoding: chunked', ...headers);
const upgrade = (...headers: string[]) =>
  head(
    'GET /v1/ws',
    'Connection: Upgrade',
    'Upgrade: websocket',
    'Sec-WebSocket-Version: 13',
    'Sec-WebSocket-Key: aGVsZCBieXRlcyB0ZXN0cw==',
    ...headers,
  );
const subscription = (n: number) =>
  frame(0x81, JSON.stringify({ type: 'subscribe', topic: `lisbon/crowd/${'x'.repeat(220)}${n}` }));
/** A WebSocket frame of over 125 bytes, masked with zeros. */
const frame = (first: number, text: string) =>
  String.fromCharCode(first, 0xfe, text.length >> 8, text.length & 255, 0, 0, 0, 0) + text;

const WAYS: Record<string, (n: number) => string> = {
  'half a head': () => `GET /v1/homes HTTP/1.1\r\nX: ${filler()}`,
  'a large head that was answered': () => head('GET /v1/homes', `X: ${filler()}`),
  'a trailer': () => `${chunked()}0\r\nX: ${filler()}\r\n`,
  'a trailer, with a token': (n) => `${chunked(bearer(token(`${n}`)))}0\r\nX: ${filler()}\r\n`,
  'a chunk extension': () => `${chunked()}1;${filler()}\r\n`,
  "a refused stream's id": () =>
    head('GET /v1/events?topic=lisbon/crowd/a', `Last-Event-ID: ${filler()}`),
  "a stream's cursor": (n) =>
    head(`GET /v1/events?topic=lisbon/crowd/a&cursor=${filler()}-1`, bearer(token(`${n}`))),
  'half a message': () => upgrade() + frame(0x01, filler()),
  'half a frame, with a token': (n) =>
    upgrade(bearer(token(`${n}`))) + frame(0x81, filler()).slice(0, -1),
  "a viewer's patterns": (n) => upgrade(bearer(manyPatterns(n))),
  "a viewer's name": (n) => upgrade(bearer(token(`${n}${filler().slice(9000)}`))),
  "a viewer's project": (n) =>
    upgrade(bearer(token(`${n}`, [`lisbon/${n}${filler().slice(0, 11_000)}`]))),
  'half a publish': (n) =>
    head('POST /v1/publish', bearer(token(`${n}`)), 'Content-Length: 99999') + filler(),
  "half a publish's patterns": (n) =>
    head('POST /v1/publish', bearer(manyPatterns(n)), 'Content-Length: 9'),
  'unread pages': (n) =>
    head('GET /v1/history?topic=lisbon/crowd/a&cursor=0', bearer(token(`${n}`))),
};

let folder: string;
before(() => {
  folder = mkdtempSync(join(tmpdir(), 'lantern-held-'));
  writeFileSync(join(folder, 'jwt.key'), SECRET);
});
after(() => rmSync(folder, { recursive: true }));

async function startReplica(cores: number) {
  const [client, peer, admin] = [await freePort(), await freePort(), await freePort()];
  const at = (port: number) => `"127.0.0.1:${port}"`;
  const config = join(folder, 'lantern.yaml');
  writeFileSync(
    config,
    `{cluster: test, drain: 1s, auth: {hmac_secret_file: jwt.key}, client_tls: none, peer_tls: none, regions: {
      lisbon: [{id: lisbon-1, client: ${at(client)}, peer: ${at(peer)}, admin: ${at(admin)}}]}}`,
  );
  const data = mkdtempSync(join(folder, 'data-'));
  const server = spawn(
    LAUNCHER,
    ['serve', '--config', config, '--replica', 'lisbon-1', '--data', data],
    {
      stdio: ['ignore', 'pipe', 'pipe'],
      env: {
        ...process.env,
        CACHE_DIRECTORY: folder,
        LANTERN_FORM: '1',
        JAVA_OPTS: `-Xms32m -Xmx${HEAP_MIB}m -XX:ActiveProcessorCount=${cores}`,
      },
    },
  );
  let log = '';
  for (const stream of [server.stdout, server.stderr]) {
    stream.on('data', (text) => {
      log += text;
    });
  }
  return { server, client, admin, lastWords: () => log.slice(-2000) };
}

async function survives(bytesOf: (n: number) => string, cores = 1): Promise<void> {
  const { server, client, admin, lastWords } = await startReplica(cores);
  const sockets: Socket[] = [];
  const publishes = (topic: string, data: string) => () => {
    assert.equal(server.exitCode, null, 'the replica has exited');
    return fetch(`http://127.0.0.1:${client}/v1/publish`, {
      method: 'POST',
      headers: { authorization: `Bearer ${token('quiet', [topic])}` },
      body: JSON.stringify({ topic, data }),
    }).then(
      async (reply) => (await reply.json()).seq > 0,
      () => false,
    );
  };
  const open = () =>
    new Promise((opened) => {
      // From an address of its own, so as to take no port that another test has picked.
      const socket = connect({ port: client, host: '127.0.0.1', localAddress: '127.0.0.2' });
      sockets.push(socket.on('connect', opened).on('error', opened).pause());
    });
  try {
    await until('the replica is ready', () => answers(`http://127.0.0.1:${admin}/readyz`));
    await until('a board has an event', publishes('lisbon/crowd/a', filler()));
    // Opened first, so that their bytes come as nearly together as they can.
    while (sockets.length < SOCKETS) await Promise.all(Array.from({ length: 64 }, open));
    await Promise.all(
      sockets.map((socket, n) => new Promise((sent) => socket.write(bytesOf(n), 'latin1', sent))),
    );
    for (let i = 0; i < 20; i++) {
      await until('a quiet user is served', publishes('lisbon/quiet/a', 'hello'));
    }
  } catch (cause) {
    throw new Error(`${cause}\nThe replica's log ends:\n${lastWords()}`, { cause });
  } finally {
    for (const socket of sockets) if (!socket.destroyed) socket.resetAndDestroy();
    await end(server, 'SIGKILL');
  }
}

for (const [way, bytesOf] of Object.entries(WAYS)) {
  test(`a replica outlives sockets that all hold ${way}`, () => survives(bytesOf));
}

test('a replica with many cores and the same heap outlives half-sent publishes', () =>
  survives(
    (n) =>
      (n % 3 === 0 ? '' : head('GET /v1/homes', bearer(token(`${n}`)))) +
      head('POST /v1/publish', bearer(token(`${n}`)), 'Content-Length: 99999') +
      filler(),
    8,
  ));

test('a replica outlives a mixture of them all', () => {
  const ways = Object.values(WAYS);
  return survives((n) => ways[draw(ways.length)]?.(n) ?? '');
});

test('a replica outlives viewers that fill every budget at once', () =>
  survives(
    (n) =>
      upgrade(bearer(n < 600 ? manyPatterns(n) : token(`${n}`, wildcards))) +
      [0, 1, 2, 3, 4].map((i) => subscription(5 * n + i)).join('') +
      frame(0x01, 'x'.repeat(400)),
  ));
