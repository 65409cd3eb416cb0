// Stands in for a login: each page that opens is a new guest, until someone removes it.

import { createHmac, randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';

const { LANTERN_SECRET_FILE } = process.env;
const TOKEN_LIFE_SECONDS = 900;
const MAX_GUESTS = 1000;

// A cluster with auth off takes any token.
const secret = LANTERN_SECRET_FILE
  ? readFileSync(LANTERN_SECRET_FILE, 'utf8').trimEnd()
  : randomUUID();
const sessionOf = new Map<string, string>();

export function admit() {
  const guest = { user: `guest-${randomUUID().slice(0, 6)}`, session: randomUUID() };
  sessionOf.set(guest.user, guest.session);
  const [oldest = ''] = sessionOf.keys();
  if (sessionOf.size > MAX_GUESTS) signOut(oldest);
  return guest;
}

export const signOut = (user: string) => sessionOf.delete(user);

/** Null tells the page that it is signed out. */
export function tokenFor({ user = '', session = '' }: Record<string, string>) {
  if (sessionOf.get(user) !== session) return null;
  const iat = Math.floor(Date.now() / 1000);
  const lantern = {
    subscribe: ['lisbon/example/*', 'lisbon/_outbox/*'],
    presence: ['lisbon/example/*'],
    limits: { topics: 20 },
  };
  const signed = [{ alg: 'HS256' }, { sub: user, iat, exp: iat + TOKEN_LIFE_SECONDS, lantern }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  return {
    user,
    jwt: `${signed}.${createHmac('sha256', secret).update(signed).digest('base64url')}`,
  };
}
