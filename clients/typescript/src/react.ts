// Everything here starts in an effect and ends in its clean-up, so StrictMode may run it twice.

import { useEffect, useRef, useState } from 'react';
import { steadyMs } from './clock.ts';
import type { LanternError } from './error.ts';
import { followInGroup } from './groups.ts';
import { Lantern, type LanternOptions } from './lantern.ts';
import { check, type Snapshot } from './snapshot.ts';
import type { LanternEvent, Position, Reset, TopicState } from './subscription.ts';
import { claimsOf, type Token } from './tokens.ts';

export interface BoardOptions<Board, Edit> {
  /** Fetches a snapshot, with the `seq` of the last event that it holds. */
  load(latest: Position, signal: AbortSignal): Promise<Snapshot & { board: Board }>;
  /** Returns the board after an event, and leaves the old one as it was. A throw reloads it. */
  apply(board: Board, event: LanternEvent<Edit>): Board;
  /** Events were missed for good. The old board stays until the new snapshot has loaded. */
  onReset?(reset: Reset): void;
}

export interface BoardView<Board> {
  /** Undefined until the first snapshot. */
  readonly board?: Board;
  readonly status: TopicState;
  /** How far the outbox has fallen behind the database: 0 while it is on time, `null` if unknown. */
  readonly lagMs: number | null;
  /** How often events were missed, so that the board had to be loaded again. */
  readonly resets: number;
  /** Why the topic is refused. It is asked for again, unless `status` is `closed`. */
  readonly error?: LanternError;
}

const OPENING = { status: 'connecting', lagMs: 0, resets: 0 } as const;
const SERVED: TopicState[] = ['live', 'lagging', 'cut_off'];
const RECHECK_MS = 1_000;
const LONGEST_RECHECK_MS = 60_000;

/**
 * A client that lives as long as the component, and is undefined in its first render. Other
 * `addresses`, or a token with another `sub`, make a new one. The same user's next token does not.
 */
export function useLantern(options: LanternOptions): Lantern | undefined {
  const latest = useLatest(options);
  const [lantern, setLantern] = useState<Lantern>();
  const [users, setUsers] = useState(0);
  const nextUser = () => setUsers((count) => count + 1);
  const identity = JSON.stringify([options.addresses, Boolean(options.token), users]);
  // biome-ignore lint/correctness/useExhaustiveDependencies: it stands for the options that matter.
  useEffect(() => {
    const client = new Lantern({
      ...latest.current,
      token: latest.current.token ? forOneUser(() => latest.current.token, nextUser) : undefined,
      onState: (state) => latest.current.onState?.(state),
      onStatus: (status) => latest.current.onStatus?.(status),
      onError: (error) => (latest.current.onError ?? console.warn)(error),
    });
    setLantern(client);
    return () => client.close();
  }, [identity]);
  useNewTokens(lantern, options.token, nextUser);
  return lantern;
}

/** A token function that gives the tokens of its first user only. */
function forOneUser(current: () => Token | undefined, userChanged: () => void): Token {
  let first: { sub?: string } | undefined;
  return async () => {
    const source = current() ?? '';
    const token = typeof source === 'function' ? await source() : source;
    const claims = claimsOf(token);
    first ??= claims;
    if (claims.sub === first.sub) return token;
    userChanged();
    throw new Error('its token is for another user');
  };
}

/**
 * Gets a token whenever the option changes. A function that is written inline changes with every
 * render, which may mean nothing, so that is asked less and less often.
 */
function useNewTokens(lantern: Lantern | undefined, token: Token | undefined, lost: () => void) {
  const last = useRef({ token, wasStable: false, askedAtMs: steadyMs(), waitMs: RECHECK_MS });
  const change = useRef<'certain' | 'possible'>(undefined);
  useEffect(() => {
    const { current } = last;
    const isStable = token === current.token;
    if (!isStable && (current.wasStable || typeof token !== 'function')) change.current = 'certain';
    else if (!isStable) change.current ??= 'possible';
    Object.assign(current, { token, wasStable: isStable && Boolean(lantern) });
    if (!lantern || !change.current) return;
    const isCertain = change.current === 'certain';
    const ask = () => {
      change.current = undefined;
      current.askedAtMs = steadyMs();
      current.waitMs = Math.min(2 * current.waitMs, LONGEST_RECHECK_MS);
      // With no new token, the user may have signed out, and the old one must not serve on.
      lantern.renewToken().catch(() => isCertain && lost());
    };
    const dueAtMs = current.askedAtMs + (isCertain ? RECHECK_MS : current.waitMs);
    const timer = setTimeout(ask, dueAtMs - steadyMs());
    return () => clearTimeout(timer);
  });
}

/** A board that follows a topic from a snapshot, and loads it again whenever it is in doubt. */
export function useBoard<Board, Edit = unknown>(
  lantern: Lantern | undefined,
  topic: string,
  options: BoardOptions<Board, Edit>,
): BoardView<Board> {
  const latest = useLatest(options);
  return useTopic<BoardView<Board>>(lantern, topic, OPENING, (client, show) => {
    let view: BoardView<Board> = OPENING;
    const change = (part: Partial<BoardView<Board>>) => {
      view = { ...view, ...part };
      show(view);
    };
    return followInGroup<Edit>(client, topic, {
      async load(position, signal) {
        const snapshot = await latest.current.load(position, signal);
        signal.throwIfAborted();
        if (snapshot?.board === undefined) {
          throw new TypeError(`expected {board, seq}, not {${Object.keys(snapshot ?? {})}}`);
        }
        check({ seq: snapshot.seq });
        change({ board: snapshot.board });
        return snapshot;
      },
      onEvent: (event) => change({ board: latest.current.apply(view.board as Board, event) }),
      onReset(reset) {
        change({ resets: view.resets + 1 });
        latest.current.onReset?.(reset);
      },
      onState: (status) =>
        change({ status, error: SERVED.includes(status) ? undefined : view.error }),
      onLag: (lagMs) => change({ lagMs }),
      onError: (error) => change({ error }),
    });
  });
}

/** A topic's status alone, for a badge. It is `live` only while the topic's boards all are. */
export function useStatus(lantern: Lantern | undefined, topic: string): TopicState {
  return useTopic<TopicState>(lantern, topic, 'connecting', (client, show) =>
    followInGroup(client, topic, { load() {}, onEvent() {} }, show),
  );
}

/** The value is kept with its source, so that no render shows one topic's under another's name. */
function useTopic<T>(
  lantern: Lantern | undefined,
  topic: string,
  initial: T,
  open: (client: Lantern, show: (value: T) => void) => { close(): void },
): T {
  const [shown, setShown] = useState<{ lantern: Lantern; topic: string; value: T }>();
  // biome-ignore lint/correctness/useExhaustiveDependencies: `open` differs only with the topic.
  useEffect(() => {
    if (!lantern || lantern.state === 'closed') return;
    let current = true;
    const subscription = open(lantern, (value) => current && setShown({ lantern, topic, value }));
    return () => {
      current = false;
      subscription.close();
      setShown(undefined);
    };
  }, [lantern, topic]);
  return shown && shown.lantern === lantern && shown.topic === topic ? shown.value : initial;
}

function useLatest<T>(value: T): { readonly current: T } {
  const ref = useRef(value);
  useEffect(() => {
    ref.current = value;
  });
  return ref;
}
