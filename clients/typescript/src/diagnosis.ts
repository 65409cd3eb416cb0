import { timeoutSignal } from './clock.ts';

const TIMEOUT_MS = 5_000;

const originOf = (url: string) => url.split('/', 3).join('/');

/** As `diagnose`, but it also knows what the page's policy has blocked, until `signal` is aborted. */
export function diagnoser(signal: AbortSignal): (socketUrl: string) => Promise<string> {
  const blocked = new Set<string>();
  const note = ({ blockedURI, disposition }: SecurityPolicyViolationEvent) => {
    if (disposition === 'enforce' && blockedURI.startsWith('ws')) blocked.add(originOf(blockedURI));
  };
  globalThis.addEventListener?.('securitypolicyviolation', note, { signal });
  return async (socketUrl) => {
    const [cause, origin] = [await diagnose(socketUrl), originOf(socketUrl)];
    if (!blocked.has(origin)) return cause;
    return `this page's Content-Security-Policy blocks it; add ${origin} to connect-src`;
  };
}

/**
 * The likely reason why a socket did not open. Browsers keep that from scripts, so this asks the
 * same address over plain HTTP, and reads the answer. It never rejects.
 */
async function diagnose(socketUrl: string): Promise<string> {
  if (globalThis.navigator?.onLine === false) return 'this device is offline';
  try {
    const response = await fetch(socketUrl.replace(/^ws/, 'http'), {
      signal: timeoutSignal(TIMEOUT_MS),
    });
    const { status } = response;
    const { message } = await response.json().catch(() => ({}));
    if (status === 404) return 'it has no such path; an address stops before "/v1"';
    if (status === 400 || status === 426) {
      return 'it answers HTTP but not WebSocket; unless it has just started, does a proxy drop the Upgrade header?';
    }
    if (status >= 502 && status <= 504 && !message) {
      return `it answers ${status}; the replicas behind it may be down or restarting`;
    }
    return `it answers ${status}, ${message ?? 'and not as a replica does; is a proxy in the way?'}`;
  } catch {
    return (
      'it may be down, want the other of http and https, have a certificate that is not trusted, ' +
      "or lack this page's origin in allowed_origins"
    );
  }
}
