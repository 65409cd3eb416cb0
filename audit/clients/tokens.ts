import { createHmac, randomBytes } from 'node:crypto';

// A part's other processes inherit it.
process.env.AUDIT_SECRET ??= randomBytes(32).toString('hex');
export const SECRET = process.env.AUDIT_SECRET;

export function sign(lantern: object, lifeSeconds: number, secret = SECRET, more = {}): string {
  const exp = Math.floor(Date.now() / 1000) + lifeSeconds;
  const signed = [
    { alg: 'HS256', typ: 'JWT' },
    { exp, lantern, ...more },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  return `${signed}.${createHmac('sha256', secret).update(signed).digest('base64url')}`;
}

/** In milliseconds of the wall clock. */
export function expiryOf(token: string): number {
  return JSON.parse(Buffer.from(token.split('.')[1] ?? '', 'base64url').toString()).exp * 1000;
}

/** Outlasts every wrong clock. */
export const TOKEN = sign({ subscribe: ['*'], publish: ['*'], reset: ['*'] }, 5 * 365 * 86_400);
/** Another user's, since a token with no `sub` is a user of its own. */
export const OTHER_TOKEN = sign(
  { publish: ['*'], subscribe: ['*'], reset: ['*'] },
  5 * 365 * 86_400,
);
