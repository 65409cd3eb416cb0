import type { Details } from './error.ts';

/** What a client may send. */
export type Request =
  | { type: 'auth'; token: string }
  | { type: 'heartbeat'; seconds: number; seal?: string }
  | { type: 'subscribe'; topic: string; cursor?: string; last?: number; owned_after?: true }
  | { type: 'watch'; topic: string; cursor?: string; every_ms: number; delta?: true }
  | { type: 'join'; topic: string; id: string; state: unknown }
  | { type: 'leave'; topic: string; id: string }
  | { type: 'unsubscribe'; topic: string };

export type EventFrame = { type: 'event'; topic: string; seq: number; data: unknown };

/** Where a stream stands. `quiet_since` is an earlier epoch, after which the topic had no event. */
type Placed = { topic: string; epoch: string; seq: number; quiet_since?: string };

/** What a replica says about one subscription. */
export type TopicFrame =
  | ({ type: 'subscribed'; head: number; owned_after?: number | null } & Placed)
  | EventFrame
  | ({ type: 'reset'; reason: ResetReason; wait_ms?: number } & Placed)
  | ErrorFrame;

export type ErrorFrame = Details & {
  type: 'error';
  topic?: string;
  error: string;
  message: string;
  request?: 'join';
};

/** What a replica says about one watch. */
export type WatchFrame = { topic: string; epoch: string } & (
  | { type: 'watching'; head: number }
  | { type: 'value'; seq: number; data: unknown }
  | { type: 'value'; seq: number; base: number; delta: string }
  | { type: 'no_value'; seq: number; reason: NoValueReason }
);

/** One tab in a room. Its token vouches for `user` and `info`, and the tab chooses the rest. */
export interface Member<State = unknown, Info = unknown> {
  readonly user: string;
  readonly id: string;
  readonly info: Info | null;
  readonly state: State | null;
}

export interface Roster<State = unknown, Info = unknown> {
  readonly count: number;
  /** Absent if there are over 50. */
  readonly members?: readonly Member<State, Info>[];
}

/** What a replica may send. Later versions may add types and fields, which are ignored. */
export type Frame =
  | TopicFrame
  | WatchFrame
  | { type: 'unsubscribed'; topic: string }
  | { type: 'status'; home: string; state: HomeState; lag_ms: number | null }
  | ({ type: 'presence'; topic: string } & Roster)
  | { type: 'authed'; expires_in_ms?: number }
  | { type: 'seal'; home: string; seal: string }
  | { type: 'ping'; next_bytes?: number; at_ms?: number };

export type ResetReason = 'expired' | 'unknown_cursor' | 'requested';
export type NoValueReason = 'unused' | 'expired' | 'requested';
export type HomeState = 'live' | 'lagging' | 'cut_off';

export function parseFrame(text: string): Frame | null {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}
