// Everything here starts in an effect and ends in its clean-up, so StrictMode may run it twice.

import { useEffect, useRef, useState } from 'react';
import type { LanternError } from './error.ts';
import { Lantern, type LanternOptions } from './lantern.ts';
import type { LanternEvent, Position, Reset, TopicState } from './subscription.ts';

export interface BoardOptions<Board, Edit> {
  /** Fetches a snapshot, with the `seq` of the last event that it holds. */
  load(latest: Position): Promise<{ board: Board; seq: number }>;
  /** Returns the board after an event, and leaves the old one as it was. */
  apply(board: Board, event: LanternEvent<Edit>): Board;
  /** Events were missed for good. The old board stays until the new snapshot has loaded. */
  onReset?(reset: Reset): void;
}

export interface BoardView<Board> {
  /** Undefined until the first snapshot. */
  readonly board?: Board;
  readonly status: TopicState;
  /** How often the board has had to be loaded again. */
  readonly resets: number;
  /** Why the subscription was refused, once `status` is `closed`. */
  readonly error?: LanternError;
}

const OPENING = { status: 'connecting', resets: 0 } as const;

/**
 * A client that lives as long as the component, and is undefined in its first render. Other
 * `addresses`, or another token given as text, make a new one.
 */
export function useLantern(options: LanternOptions): Lantern | undefined {
  const latest = useLatest(options);
  const [lantern, setLantern] = useState<Lantern>();
  const { addresses, token } = options;
  const identity = JSON.stringify([addresses, typeof token === 'function' || token]);
  // biome-ignore lint/correctness/useExhaustiveDependencies: it stands for the options that matter.
  useEffect(() => {
    const { token } = latest.current;
    const client = new Lantern({
      ...latest.current,
      token: typeof token === 'function' ? () => (latest.current.token as typeof token)() : token,
      onState: (state) => latest.current.onState?.(state),
      onStatus: (status) => latest.current.onStatus?.(status),
      onError: (error) => (latest.current.onError ?? console.warn)(error),
    });
    setLantern(client);
    return () => client.close();
  }, [identity]);
  return lantern;
}

/** A board that follows a topic from a snapshot, and loads it again after each reset. */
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
    return client.follow<Edit>(topic, {
      async load(position) {
        const { board, seq } = await latest.current.load(position);
        change({ board });
        return seq;
      },
      onEvent: (event) => change({ board: latest.current.apply(view.board as Board, event) }),
      onReset(reset) {
        change({ resets: view.resets + 1 });
        latest.current.onReset?.(reset);
      },
      onState: (status) => change({ status }),
      onError: (error) => change({ error }),
    });
  });
}

/** A topic's status alone, for a badge that is far from its board. */
export function useStatus(lantern: Lantern | undefined, topic: string): TopicState {
  return useTopic<TopicState>(lantern, topic, 'connecting', (client, onState) =>
    client.subscribe(topic, { onState, onEvent() {}, onReset() {} }),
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
