import type { Failure } from './backlog.ts';

/** These find fault with the request itself, so every copy of it meets them. */
const FLAWS = new Set(['bad_request', 'bad_topic', 'unknown_home', 'forbidden', 'too_large']);

/** Whether an attempt that ended in this failure may have been stored, or may yet be. */
export function leavesDoubt({ error }: Failure, isForWholeRequest: boolean): boolean {
  if (error === 'outcome_unknown') return true;
  return fetchMayResend() && !(isForWholeRequest && FLAWS.has(error));
}

/**
 * When a connection closes with no answer, a browser sends the request again by itself, perhaps to
 * another replica, and shows only the last answer. Node's `fetch` alone is known not to.
 */
function fetchMayResend(): boolean {
  const { process } = globalThis as { process?: { versions?: Record<string, unknown> } };
  const { undici, bun, deno } = process?.versions ?? {};
  // A page in Electron has Node's `process`, and the browser's `fetch`.
  return !undici || Boolean(bun || deno) || 'location' in globalThis;
}
