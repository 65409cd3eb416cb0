import { createServer } from 'node:http';
import { fileURLToPath } from 'node:url';
import { buildSync } from 'esbuild';
import { Publisher } from 'lantern-client';
import pg from 'pg';
import { admit, signOut, tokenFor } from './guests.ts';

const { DATABASE_URL, LANTERN_URL = 'http://127.0.0.1:8501', PORT = '3000' } = process.env;
const TOPIC = 'lisbon/example/board';
const NEWEST_GUEST = 'lisbon/example/newest-guest';
const PAGE = '<!doctype html><title>Board</title><main></main><script src="/app.js"></script>';

// Only a new connection follows a failover, and the pulse would keep an old one for ever.
const db = new pg.Pool({ connectionString: DATABASE_URL, maxLifetimeSeconds: 10 }).on(
  'error',
  console.warn,
);
// Tells the relay that the app still uses this database. If that stops, pages say `lagging`.
setInterval(() => db.query('select lantern_pulse()').catch(console.warn), 3_000);

const addresses = LANTERN_URL.split(',');
const publisher = new Publisher({ addresses, token: process.env.LANTERN_TOKEN });

const hasAuth = Boolean(process.env.LANTERN_SECRET_FILE);
const app = buildSync({
  entryPoints: [fileURLToPath(new URL('app.tsx', import.meta.url))],
  define: {
    SETTINGS: JSON.stringify({ addresses, topic: TOPIC, newestGuest: NEWEST_GUEST, hasAuth }),
  },
  bundle: true,
  write: false,
}).outputFiles[0]?.text;

async function snapshot() {
  const { rows } = await db.query(
    `select cards as board, seq, board_checksum(cards) as checksum,
       lantern_generation($1, pg_typeof(boards)) as generation
     from (select) one left join boards on topic = $1`,
    [TOPIC],
  );
  return JSON.stringify({ ...rows[0], board: rows[0].board ?? {}, seq: Number(rows[0].seq) });
}

/** One statement changes the board and records the event, with a checksum of the result. */
async function move(card: string | null, column: string | null) {
  await db.query(
    `with board as (
       update boards set seq = seq + 1, cards = cards || jsonb_build_object($2::text, $3::text)
       where topic = $1 and cards ? $2 and $3 in ('todo', 'doing', 'done')
       returning seq, board_checksum(cards) as checksum)
     insert into outbox
     select $1, seq, json_build_object('card', $2, 'column', $3, 'checksum', checksum) from board`,
    [TOPIC, card, column],
  );
}

let newestGuest: string | undefined;

/** The widget's value is in no database. Lantern keeps it, and each new one replaces it. */
function welcome() {
  const guest = admit();
  newestGuest = guest.user;
  announce(guest.user);
  return JSON.stringify(guest);
}

/** The publisher gives up after a minute, and a cut may last longer. */
function announce(user: string) {
  if (user !== newestGuest) return;
  publisher.publish(NEWEST_GUEST, user, { keep: '7d' }).catch((error) => {
    console.warn(error);
    setTimeout(announce, 1_000, user);
  });
}

/** The session ends first, or the page would fetch a new token when Lantern closes its socket. */
async function remove(user: string) {
  signOut(user);
  await publisher.revoke({ sub: user });
}

createServer(async ({ method, url = '' }, response) => {
  const send = (type: string, body?: string) =>
    response.writeHead(200, { 'content-type': type, 'cache-control': 'no-store' }).end(body);
  try {
    const { pathname, searchParams } = new URL(url, 'http://app');
    if (pathname === '/guest') send('application/json', welcome());
    else if (pathname === '/token')
      send('application/json', JSON.stringify(tokenFor(Object.fromEntries(searchParams))));
    else if (method === 'POST') {
      if (pathname === '/remove') await remove(searchParams.get('user') ?? '');
      else await move(searchParams.get('card'), searchParams.get('column'));
      response.writeHead(204).end();
    } else if (pathname === '/board') send('application/json', await snapshot());
    else if (pathname === '/app.js') send('text/javascript', app);
    else send('text/html', PAGE);
  } catch (error) {
    console.warn(error);
    response.writeHead(503).end();
  }
}).listen(Number(PORT), '127.0.0.1');
