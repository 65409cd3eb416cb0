// The crowd, a quiet project's 50 viewers, and their publishers. See run.
import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';

process.env.NODE_TLS_REJECT_UNAUTHORIZED = '0';
const [scene, mbit, portList, token] = process.argv.slice(2);
const hosts = portList.split(',').map((port) => `10.1.0.2:${port}`);
const SECONDS = 40;
const PAGES_LEAVE_AFTER_MS = 4000;
let turn = 0;

async function publish(topic, bytes) {
  const data = { at: Date.now(), text: randomBytes(bytes * 0.75).toString('base64') };
  const reply = await fetch(`https://${hosts[turn++ % hosts.length]}/v1/publish`, {
    method: 'POST',
    headers: { authorization: `Bearer ${token}` },
    body: JSON.stringify({ topic, data }),
  });
  await reply.text();
  if (!reply.ok) console.log(`a publish got ${reply.status}`);
}

async function crowd(topic, count) {
  const seen = { delays: [], bytes: 0, silenced: new Set(), gaps: 0 };
  for (let i = 0; i < count; i++) {
    const socket = new WebSocket(`wss://${hosts[i % hosts.length]}/v1/ws?heartbeat=2`, {
      perMessageDeflate: false,
    });
    let dueAt = Number.POSITIVE_INFINITY;
    let seq;
    socket.on('open', () => {
      socket.send(JSON.stringify({ type: 'auth', token }));
      socket.send(JSON.stringify({ type: 'subscribe', topic }));
    });
    socket.on('close', () => seen.silenced.add(socket));
    socket.on('message', (text) => {
      const frame = JSON.parse(text);
      if (Date.now() > dueAt) seen.silenced.add(socket);
      dueAt = Date.now() + PAGES_LEAVE_AFTER_MS + (frame.next_bytes ?? 0) / 4;
      if (frame.type !== 'event') return;
      if (seq !== undefined && frame.seq !== seq + 1) seen.gaps++;
      seq = frame.seq;
      seen.delays.push(Date.now() - frame.data.at);
      seen.bytes += text.length;
    });
    await sleep(15);
  }
  return seen;
}

function report(name, { delays, bytes, silenced, gaps }) {
  delays.sort((a, b) => a - b);
  const at = (share) => delays[Math.floor(share * (delays.length - 1))];
  console.log(
    `${name}: ${delays.length} deliveries, ${((bytes * 8) / SECONDS / 1e6).toFixed(1)} Mbit/s; ` +
      `median ${at(0.5)} ms, p99 ${at(0.99)}, longest ${at(1)}; ` +
      `${silenced.size} would have reconnected; ${gaps} gaps`,
  );
}

const [BUSY, QUIET] = ['local/stadium/score', 'local/acme/board'];
for (let i = 0; i < 200; i++) await publish('local/warm/up', 1000);
const viewers = scene === 'large' ? 600 : 300;
const busy = await crowd(BUSY, viewers);
const quiet = await crowd(QUIET, 50);
await sleep(3000);

const fullAtPerSecond = (mbit * 1e6) / 8 / 1250 / viewers;
setInterval(publish, 500, QUIET, 100);
if (scene === 'large') await publish(BUSY, 250_000);
else setInterval(publish, 1000 / fullAtPerSecond / (scene === 'hot' ? 1.5 : 0.5), BUSY, 1000);
await sleep(SECONDS * 1000);
report('The crowd', busy);
report('The quiet project', quiet);
process.exit();
