import { ageMs, type Moment } from './clock.ts';
import type { Subscribe, Subscription } from './subscription.ts';

/** What a relay says after each heartbeat, on a topic that all of a home's outboxes share. */
interface Announcement {
  readonly topic: string;
  readonly beat: number;
}

/**
 * A database may come back with its heartbeats under another name. Calls `found` when an outbox is
 * heard whose name is younger than the snapshot, as a neighbouring database's would not be.
 */
export function awaitSuccessor(
  subscribe: Subscribe,
  heartbeats: { readonly topic: string; readonly everyMs: number },
  askedAt: Moment,
  found: () => void,
): Subscription {
  return subscribe(heartbeats.topic.replace(/[^/]+$/, '~names'), {
    onEvent({ data }) {
      const { topic, beat } = data as Announcement;
      if (topic !== heartbeats.topic && (beat - 1) * heartbeats.everyMs <= ageMs(askedAt)) found();
    },
    onReset() {},
    onError() {}, // A token may cover one outbox alone.
  });
}
