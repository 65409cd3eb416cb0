import { generateKeyPairSync, type KeyObject, sign as signBytes } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { type Options, request } from '../clients/http.ts';
import { openSocket } from '../clients/streams.ts';
import { note, type Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import type { Annex } from '../world/annex.ts';

const RELOAD_MS = 10_000;
const ANSWER_MS = 5000;

const statusOf = async (annex: Annex, options: Options) =>
  (await request(annex.port('east'), '/v1/history?topic=east/a', options)).status;

export function checkOrigins(run: Run, annex: Annex): Promise<void> {
  const origins = {
    'http://localhost:3000': 200,
    'http://127.0.0.1:3000': 200,
    'https://boards.example': 200,
    'https://other.example': 403,
    'https://localhost.other.example': 403,
    'https://boards.example.other.example': 403,
    null: 403,
  };
  const hosts = { localhost: 200, 'boards.example': 200, 'other.example': 403 };
  return annex.with(['auth: none', 'allowed_origins: ["https://boards.example"]'], async () => {
    await eventually(ANSWER_MS, async () => (await statusOf(annex, { token: '' })) === 200);
    for (const [origin, expected] of Object.entries(origins)) {
      const status = await statusOf(annex, { token: '', headers: { origin } });
      note(run, 'access', `history from ${origin}, with auth off`, expected, status);
      const isServed = await new Promise((resolve) => {
        const subscribe = { type: 'subscribe', topic: 'east/a' };
        const socket = openSocket(annex.port('east'), [subscribe], () => resolve(true), { origin });
        void Promise.race([socket.closed, sleep(ANSWER_MS)]).then(() => resolve(false));
      });
      note(run, 'access', `a WebSocket from ${origin} is served`, expected === 200, isServed);
    }
    for (const [host, expected] of Object.entries(hosts)) {
      const status = await statusOf(annex, { token: '', headers: { host } });
      note(run, 'access', `history at ${host}, with auth off`, expected, status);
    }
  });
}

function token(
  alg: string,
  key: KeyObject | undefined,
  aud?: string | string[],
  iss = 'login',
): string {
  const claims = {
    exp: Math.floor(Date.now() / 1000) + 600,
    aud,
    iss,
    lantern: { subscribe: ['*'] },
  };
  const signed = [{ alg, typ: 'JWT' }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  const signature =
    key && signBytes('sha256', Buffer.from(signed), { key, dsaEncoding: 'ieee-p1363' });
  return `${signed}.${signature?.toString('base64url') ?? ''}`;
}

/** An EC key is replaced by an RSA key, under an open connection. */
export function checkPublicKeys(run: Run, annex: Annex): Promise<void> {
  const ec = generateKeyPairSync('ec', { namedCurve: 'P-256' });
  const rsa = generateKeyPairSync('rsa', { modulusLength: 2048 });
  const file = annex.file('public.pem');
  const install = (key: KeyObject) =>
    writeFileSync(file, key.export({ type: 'spki', format: 'pem' }));
  const [old, fresh] = [
    token('ES256', ec.privateKey, 'boards'),
    token('RS256', rsa.privateKey, 'boards'),
  ];
  const cases: [string, string, number][] = [
    ['an ES256 token', old, 200],
    ['a token that lists the audience', token('ES256', ec.privateKey, ['a', 'boards']), 200],
    ['a token for another audience', token('ES256', ec.privateKey, 'other'), 401],
    ['a token with no audience', token('ES256', ec.privateKey), 401],
    ['a token of another issuer', token('ES256', ec.privateKey, 'boards', 'other'), 401],
    ['an unsigned token', token('none', undefined, 'boards'), 401],
    ['a token of an unknown key', fresh, 401],
  ];
  install(ec.publicKey);
  return annex.with(
    [`auth: {public_key_file: "${file}", audience: boards, issuer: login}`],
    async () => {
      await eventually(ANSWER_MS, async () => (await statusOf(annex, { token: old })) === 200);
      for (const [question, token, expected] of cases) {
        note(run, 'access', question, expected, await statusOf(annex, { token }));
      }
      const socket = openSocket(annex.port('east'), [{ type: 'auth', token: old }], () => {});
      await sleep(1000);
      install(rsa.publicKey);
      const fate = await Promise.race([socket.closed, sleep(RELOAD_MS, 'open')]);
      note(run, 'rotation', 'a connection whose key was replaced', 'open', fate);
      note(run, 'rotation', 'a token of the new key', 200, await statusOf(annex, { token: fresh }));
      note(run, 'rotation', 'a token of the old key', 401, await statusOf(annex, { token: old }));
    },
  );
}
