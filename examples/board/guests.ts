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
const guests = new Map<string, { session: string; isRemoved: boolean }>();

export function admit() {
  const guest = { user: `guest-${randomUUID().slice(0, 6)}`, session: randomUUID() };
  guests.set(guest.user, { session: guest.session, isRemoved: false });
  const [oldest = ''] = guests.keys();
  if (guests.size > MAX_GUESTS) guests.delete(oldest);
  return guest;
}

export function signOut(user: string) {
  const guest = guests.get(user);
  if (guest) guest.isRemoved = true;
}

/** A token, or why there is none. A restart forgets every guest. */
export function tokenFor({ user = '', session = '' }: Record<string, string>) {
  const guest = guests.get(user);
  if (guest?.session !== session) return { farewell: 'Your login has ended. Reload the page.' };
  if (guest.isRemoved) return { farewell: 'You were removed from this board.' };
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
