/** A wait between nothing and a ceiling that doubles, so that a crowd never returns together. */
export function backoffMs(failures: number, firstMs: number, longestMs: number): number {
  return Math.random() * Math.min(longestMs, firstMs * 2 ** failures);
}

/** The wait before connecting, subscribing or loading a snapshot again. */
export const reconnectMs = (failures: number) => backoffMs(failures, 500, 10_000);

/**
 * The wait before dialling again. It grows only after the other addresses have had a try, or a few
 * tries of a balancer's, since a busy replica turns viewers away for the sake of those with room.
 */
export function redialMs(failures: number, addresses: number): number {
  const quickTries = Math.min(15, Math.max(3, addresses - 1));
  return reconnectMs(Math.max(0, failures - quickTries));
}

/** Whatever has worked for this long is forgiven its earlier failures. */
export const STABLE_MS = 10_000;

/** A database's trouble reaches all of its viewers at once, so they spread their loads over this. */
export const CROWD_MS = 10_000;
