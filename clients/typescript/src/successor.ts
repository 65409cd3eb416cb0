import { ageMs, type Moment, steadyMs } from './clock.ts';
import type { Subscribe, Subscription } from './subscription.ts';

/** What a relay says after each heartbeat, on a topic that all of a home's outboxes share. */
interface Announcement {
  readonly topic: string;
  readonly beat: number;
}

const LEAST_PATIENCE_MS = 20_000;
const MOST_PATIENCE_MS = 150_000;

/**
 * A database may come back with its heartbeats under another name. Calls `found` when an outbox is
 * heard whose name is younger than the snapshot. An older one is most likely a neighbouring
 * database's, so it counts only after a wait, which grows with the silence before the snapshot.
 */
export function awaitSuccessor(
  subscribe: Subscribe,
  heartbeats: { readonly topic: string; readonly everyMs: number; readonly ageMs: number | null },
  askedAt: Moment,
  found: () => void,
): Subscription {
  const silentMs = heartbeats.ageMs ?? MOST_PATIENCE_MS;
  const patienceMs = Math.min(Math.max(silentMs, LEAST_PATIENCE_MS), MOST_PATIENCE_MS);
  const dueAtMs = steadyMs() + patienceMs * (1 + Math.random());
  return subscribe(heartbeats.topic.replace(/[^/]+$/, '~names'), {
    onEvent({ data }) {
      const { topic, beat } = data as Announcement;
      const isYounger = (beat - 1) * heartbeats.everyMs <= ageMs(askedAt);
      if (topic !== heartbeats.topic && (isYounger || steadyMs() >= dueAtMs)) found();
    },
    onReset() {},
    onError() {}, // A token may cover one outbox alone.
  });
}
