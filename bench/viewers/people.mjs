// The clients of bench/viewers/people.
//   node bench/viewers/people.mjs KEY_FILE revoke PORT COUNT
//   node bench/viewers/people.mjs KEY_FILE check PORT COUNT
//   node bench/viewers/people.mjs KEY_FILE join PORT VIEWERS ROOMS START_EPOCH_SECONDS

import { createHmac } from 'node:crypto';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { connect } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';

const [keyFile, mode, ...numbers] = process.argv.slice(2);
const [port, count, rooms, startS] = numbers.map(Number);
const secret = readFileSync(keyFile, 'utf8').trimEnd();
/** Before every revocation. A cluster that runs with `--form` voids no token by its date. */
const ISSUED_AT = 1;
const CONNECTIONS = 32;
const PIPELINED = 16;
const STATE_EVERY_MS = 10_000;

function sign(lantern, claims) {
  const body = [{ alg: 'HS256' }, { iat: ISSUED_AT, exp: 4e9, lantern, ...claims }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  return `${body}.${createHmac('sha256', secret).update(body).digest('base64url')}`;
}

function spread(ms) {
  ms.sort((a, b) => a - b);
  const at = (share) => ms[Math.floor((ms.length - 1) * share)].toFixed(1);
  return `p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, most ${at(1)} ms, of ${ms.length}`;
}

async function revoke() {
  const head = `POST /v1/revoke HTTP/1.1\r\nauthorization: Bearer ${sign({ revoke: true })}\r\n`;
  const startMs = performance.now();
  const times = [];
  let next = 0;
  const work = async () => {
    const socket = connect(port, '127.0.0.1').setEncoding('utf8');
    const input = socket[Symbol.asyncIterator]();
    for (let users = []; users.length > 0 || next < count; ) {
      while (users.length < PIPELINED && next < count) users.push(`{"sub":"gone${next++}"}`);
      const sentMs = performance.now();
      socket.write(users.map((it) => `${head}content-length: ${it.length}\r\n\r\n${it}`).join(''));
      let statuses = [];
      for (let text = ''; statuses.length < users.length; ) {
        const { done, value } = await input.next();
        if (done) throw new Error(`the replica hung up: ${text}`);
        text += value;
        statuses = text.match(/HTTP\/1.1 \d{3}/g) ?? [];
      }
      times.push(performance.now() - sentMs);
      users = users.filter((_, i) => !statuses[i].endsWith('200'));
    }
    socket.destroy();
  };
  await Promise.all(Array.from({ length: CONNECTIONS }, work));
  const seconds = (performance.now() - startMs) / 1000;
  console.log(`${count} revocations in ${seconds.toFixed(1)} s; answers: ${spread(times)}`);
}

/** Revoked users must get 401, and others 200. */
async function check() {
  const times = [];
  while (times.length < 4000) {
    const isGone = times.length % 2 === 0;
    const sub = `${isGone ? 'gone' : 'here'}${Math.floor(Math.random() * count)}`;
    const headers = { authorization: `Bearer ${sign({ subscribe: ['*'] }, { sub })}` };
    const sentMs = performance.now();
    const response = await fetch(`http://127.0.0.1:${port}/v1/history?topic=a/b`, { headers });
    await response.text();
    if (response.status === 503) continue;
    if (response.status !== (isGone ? 401 : 200)) throw new Error(`${sub}: ${response.status}`);
    times.push(performance.now() - sentMs);
  }
  console.log(`a read whose token needs a lookup: ${spread(times)}`);
}

/** Each viewer joins one room within 5 s of the start, and changes its state for 40 s. */
async function join() {
  const startMs = startS * 1000;
  const [first, echoes] = [[], []];
  let received = 0;
  const attend = async (socket) => {
    // A seventh of the viewers share one board, and the other rooms are uneven.
    const room = Math.random() < 0.15 ? 'all' : Math.floor(rooms * Math.random() ** 2);
    const topic = `a/p${room}/board`;
    let [sentMs, hasRoster, awaited] = [0, false, ''];
    socket.on('message', (data) => {
      const text = `${data}`;
      if (text.startsWith('{"type":"error"')) throw new Error(text);
      if (!text.startsWith('{"type":"presence"')) return;
      received++;
      if (!hasRoster) first.push(Date.now() - sentMs);
      else if (awaited && text.includes(awaited)) echoes.push(Date.now() - sentMs);
      else return;
      [hasRoster, awaited] = [true, ''];
    });
    await sleep(startMs + Math.random() * 5000 - Date.now());
    while (Date.now() < startMs + 40_000) {
      [sentMs, awaited] = [Date.now(), Math.random().toString(36)];
      socket.send(
        JSON.stringify({ type: 'join', topic, id: 'k3x9q0zf', state: { card: awaited } }),
      );
      await sleep(STATE_EVERY_MS * (0.6 + 0.8 * Math.random()));
    }
  };
  for (let i = 0; i < count; i++) {
    const token = sign({ presence: ['*'], info: { name: `Viewer ${i}` } }, { sub: `${port}-${i}` });
    const headers = { authorization: `Bearer ${token}` };
    const socket = new WebSocket(`ws://127.0.0.1:${port}/v1/ws`, { headers });
    await once(socket, 'open');
    void attend(socket);
  }
  await sleep(startMs + 46_000 - Date.now());
  console.log(`${received} rosters. The first: ${spread(first)}. A state: ${spread(echoes)}`);
  process.exit(first.length === count ? 0 : 1);
}

await { revoke, check, join }[mode]();
