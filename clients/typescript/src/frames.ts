/** What a client may send. */
export type Request =
  | { type: 'auth'; token: string }
  | { type: 'subscribe'; topic: string; cursor?: string }
  | { type: 'unsubscribe'; topic: string };

/** What a replica says about one subscription. */
export type TopicFrame =
  | { type: 'subscribed'; topic: string; epoch: string; seq: number; head: number }
  | { type: 'event'; topic: string; seq: number; data: unknown }
  | { type: 'reset'; topic: string; epoch: string; seq: number; reason: ResetReason }
  | { type: 'error'; topic?: string; error: string; message: string };

/** What a replica may send. Later versions may add types and fields, which are ignored. */
export type Frame =
  | TopicFrame
  | { type: 'unsubscribed'; topic: string }
  | { type: 'status'; home: string; state: HomeState; lag_ms: number | null }
  | { type: 'authed' }
  | { type: 'ping' };

export type ResetReason = 'expired' | 'unknown_cursor' | 'requested';
export type HomeState = 'live' | 'lagging' | 'cut_off';
