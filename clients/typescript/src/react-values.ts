import { useRef } from 'react';
import type { LanternError } from './error.ts';
import type { NoValueReason } from './frames.ts';
import type { Lantern } from './lantern.ts';
import { signedOut, useLatest, useOwned, users } from './react-owned.ts';
import type { LanternEvent, Reset, Subscription, TopicState } from './subscription.ts';
import type { WatchOptions } from './watch.ts';

interface View {
  readonly status: TopicState;
  /** Why the topic is refused. */
  readonly error?: LanternError;
}

export interface ValueView<T> extends View {
  /** Undefined until the first, while it is `missing`, and once the topic is refused or closed. */
  readonly value?: T;
  /** Why Lantern has no value, in which case your backend must give it. */
  readonly missing?: NoValueReason;
}

export interface EventsOptions<T> {
  /** How many events `events` holds, up to 1,000. It starts that far back. */
  last?: number;
  /** Each event, once and in order. It needs `onReset` beside it. */
  onEvent?(event: LanternEvent<T>): void;
  /** Events were missed for good. */
  onReset?(reset: Reset): void;
}

export interface EventsView<T> extends View {
  /** The newest events, oldest first, with no gap. A reset empties it. */
  readonly events: readonly LanternEvent<T>[];
}

const NO_EVENTS = { events: [] };

/** A topic's newest event, for a widget. */
export function useValue<T = unknown>(
  lantern: Lantern | undefined,
  topic: string,
  { everyMs, pauseWhenHidden }: Pick<WatchOptions, 'everyMs' | 'pauseWhenHidden'> = {},
): ValueView<T> {
  return useView<Omit<ValueView<T>, keyof View>>(
    lantern,
    [topic, everyMs, pauseWhenHidden],
    {},
    (client, show, callbacks) =>
      client.watch<T>(topic, {
        ...callbacks,
        everyMs,
        pauseWhenHidden,
        onValue: ({ data }) => show({ value: data }),
        onNoValue: ({ reason }) => show({ missing: reason }),
      }),
  );
}

/**
 * A topic's events while it is mounted, for a chart or a list that needs no snapshot. It keeps its
 * place until the user or the topic changes, however often it has to subscribe again.
 */
export function useSubscription<T = unknown>(
  lantern: Lantern | undefined,
  topic: string,
  options: EventsOptions<T>,
): EventsView<T> {
  if (options.onEvent && !options.onReset) {
    throw new TypeError('useSubscription needs onReset beside onEvent, to hear of missed events');
  }
  const latest = useLatest(options);
  const place = useRef<{ user?: string; subscription: Subscription }>(undefined);
  const { last } = options;
  return useView<Omit<EventsView<T>, keyof View>>(
    lantern,
    [topic, last],
    NO_EVENTS,
    (client, show, callbacks) => {
      const [user, earlier] = [users.get(client), place.current];
      const isSame = earlier?.user === user && earlier?.subscription.topic === topic;
      const cursor = isSame && latest.current.onEvent ? earlier.subscription.cursor : undefined;
      let events: LanternEvent<T>[] = [];
      const list = {
        last,
        onEvent(event: LanternEvent<T>) {
          if (!last) return;
          events = [...events, event].slice(-last);
          show({ events });
        },
        onReset() {
          events = [];
          show({ events });
        },
      };
      const subscription = client.subscribe<T>(topic, {
        ...callbacks,
        cursor,
        last,
        onEvent(event) {
          if (!ownList) list.onEvent(event);
          latest.current.onEvent?.(event);
        },
        onReset(reset) {
          if (!ownList) list.onReset();
          latest.current.onReset?.(reset);
        },
      });
      place.current = { user, subscription };
      // The list starts `last` back, wherever the callbacks go on from.
      const ownList: Subscription | undefined =
        cursor && last ? client.subscribe<T>(topic, { ...list, onError() {} }) : undefined;
      return {
        close() {
          subscription.close();
          ownList?.close();
        },
      };
    },
  );
}

/** Content with its status. A refusal or a closed client empties it. */
function useView<Content extends object>(
  lantern: Lantern | undefined,
  owner: unknown[],
  empty: Content,
  open: (
    lantern: Lantern,
    show: (content: Content) => void,
    callbacks: Pick<WatchOptions, 'onState' | 'onError'>,
  ) => { close(): void },
): Content & View {
  const opening: Content & View = { ...empty, status: 'connecting', ...signedOut(lantern) };
  return useOwned([lantern, ...owner], opening, (show) => {
    if (!lantern || lantern.state === 'closed') return;
    let content = empty;
    let view: View = { status: 'connecting' };
    const change = (next: Content, part: Partial<View>) => {
      content = next;
      view = { ...view, ...part, ...signedOut(lantern) };
      show({ ...content, ...view });
    };
    return open(lantern, (next) => change(next, { error: undefined }), {
      onState: (status) => change(status === 'closed' ? empty : content, { status }),
      onError: (error) => change(empty, { error }),
    });
  });
}
