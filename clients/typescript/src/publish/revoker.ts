import { Addresses } from '../addresses.ts';
import { reconnectMs } from '../backoff.ts';
import { steadyMs, timeoutSignal } from '../clock.ts';
import { LanternError } from '../error.ts';
import { type Token, Tokens } from '../tokens.ts';

/** A user's tokens whose `iat` is under `before`, which defaults to now; or one token. */
export type Revoked = { sub: string | number; before?: number } | { jti: string | number };

interface Answer {
  homes?: Record<string, string>;
  before?: number;
  error?: string;
  message?: string;
}

const ANSWER_WITHIN_MS = 6_000;
const FINAL_STATUSES = new Set([400, 401, 403, 413]);
/** Stands for the homes that one process has yet to list. It holds for that answer alone. */
const UNLISTED_HOMES = '*';

/** Repeats a revocation until every home has stored it, or the time is up. */
export async function revoke(
  whom: Revoked,
  urls: readonly string[],
  token: Token | undefined,
  timeoutMs: number,
): Promise<void> {
  const addresses = Addresses.of(urls, 'http', '/v1/revoke');
  const tokens = new Tokens(token);
  let asked = whom;
  const deadlineMs = steadyMs() + timeoutMs;
  const results = new Map<string, string>();
  for (let failures = 0; ; failures++) {
    const url = addresses.current;
    const answer = await post(url, bodyOf(asked), tokens);
    const { status, homes, error = 'unreachable', message } = answer;
    // Or each attempt would void the tokens issued since the last.
    if ('sub' in asked) asked = { ...asked, before: asked.before ?? answer.before };
    let obstacle = new LanternError(error, `${url}: ${message ?? `status ${status}`}`);
    if (homes) {
      results.delete(UNLISTED_HOMES);
      for (const [home, result] of Object.entries(homes)) {
        if (results.get(home) !== 'stored') results.set(home, result);
      }
      const lacking = [...results].filter(([, result]) => result !== 'stored');
      if (!lacking[0]) return;
      const names = lacking.map(([home]) => home).join(', ');
      obstacle = new LanternError(lacking[0][1], `not stored in ${names}; revoke it again later`);
    }
    const waitMs = reconnectMs(failures);
    if (FINAL_STATUSES.has(status) || steadyMs() + waitMs >= deadlineMs) throw obstacle;
    addresses.failed(url);
    await new Promise((resolve) => setTimeout(resolve, waitMs));
  }
}

function bodyOf(whom: Revoked): string {
  return JSON.stringify(whom, (field, value) => {
    if (typeof value !== 'number') return value;
    if (field === 'before') return Math.ceil(value); // An iat is rounded down.
    if (Number.isSafeInteger(value)) return value;
    throw new LanternError('bad_request', `${field} is not an exact whole number; give a string`);
  });
}

async function post(
  url: string,
  body: string,
  tokens: Tokens,
): Promise<Answer & { status: number }> {
  try {
    const response = await fetch(url, {
      method: 'POST',
      body,
      headers: { authorization: `Bearer ${await tokens.newest()}` },
      signal: timeoutSignal(ANSWER_WITHIN_MS),
    });
    return { ...((await response.json()) as Answer), status: response.status };
  } catch (cause) {
    const error = cause instanceof LanternError ? cause.code : undefined;
    return { status: 0, error, message: `${cause}` };
  }
}
