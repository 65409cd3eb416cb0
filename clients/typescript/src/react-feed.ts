import { reconnectMs } from './backoff.ts';
import { LanternError } from './error.ts';
import type { FeedEvent } from './feed.ts';
import type { Lantern } from './lantern.ts';
import { signedOut, useLatest, useOwned } from './react-owned.ts';
import type { Subscription, TopicState } from './subscription.ts';

export interface OverviewOptions<Overview, Edit> {
  /** What `load` and `apply` depend on. When its JSON changes, they start afresh. */
  key?: unknown;
  /** Fetches the state of all the feed's topics. It must hold every edit made before the call. */
  load(signal: AbortSignal): Promise<Overview>;
  /**
   * Returns the overview after an event, and leaves the old one as it was. The first events may be
   * in the snapshot already, so compare their `seq`. A throw reloads it.
   */
  apply(overview: Overview, event: FeedEvent<Edit>): Overview;
}

export interface OverviewView<Overview> {
  /** Undefined until the first snapshot, and once the feed is refused or `closed`. */
  readonly overview?: Overview;
  readonly status: TopicState;
  /** Why the feed is refused or does not load. It is tried again, unless `status` is `closed`. */
  readonly error?: LanternError;
}

/** An overview that has lasted this long is forgiven the reloads before it. */
const STABLE_MS = 10_000;

/** An overview of a project's or a home's topics. It loads again after any reset. */
export function useFeed<Overview, Edit = unknown>(
  lantern: Lantern | undefined,
  feed: string,
  options: OverviewOptions<Overview, Edit>,
): OverviewView<Overview> {
  const latest = useLatest(options);
  return useOwned<OverviewView<Overview>>(
    [lantern, feed, JSON.stringify(options.key)],
    { status: 'connecting', ...signedOut(lantern) },
    (show) => lantern && follow(lantern, feed, latest, show),
  );
}

/** Takes a cursor, loads, and reads on from that cursor. So no event is held meanwhile. */
function follow<Overview, Edit>(
  lantern: Lantern,
  feed: string,
  options: { readonly current: OverviewOptions<Overview, Edit> },
  show: (view: OverviewView<Overview>) => void,
): { close(): void } {
  let view: OverviewView<Overview> = { status: 'connecting' };
  let reading: Subscription | undefined;
  let loading = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  let [failures, loadedAtMs] = [0, Number.POSITIVE_INFINITY];

  const change = (part: Partial<typeof view>) => {
    view = { ...view, ...part };
    show(view);
  };
  const close = () => {
    reading?.close();
    loading.abort();
    clearTimeout(timer);
  };
  const again = (part: Partial<typeof view> = {}) => {
    close();
    if (performance.now() - loadedAtMs > STABLE_MS) failures = 0;
    loadedAtMs = Number.POSITIVE_INFINITY;
    change({ status: 'catching_up', ...part });
    timer = setTimeout(start, reconnectMs(failures++));
  };
  const failed = (cause: unknown) =>
    again({ error: new LanternError('no_snapshot', `${feed}: ${cause}`) });
  const ended = () => {
    close();
    change({ status: 'closed', overview: undefined, error: lantern.error });
  };
  const common = {
    onReset: () => again(),
    onError: (error: LanternError) => again({ status: 'connecting', overview: undefined, error }),
  };

  function start(): void {
    if (lantern.state === 'closed') ended();
    else reading = lantern.feed(feed, { ...common, onEvent() {}, onStart: load, onState });
  }

  async function load(cursor: string): Promise<void> {
    close();
    loading = new AbortController();
    const { signal } = loading;
    try {
      const overview = await options.current.load(signal);
      if (signal.aborted) return;
      if (lantern.state === 'closed') return ended();
      loadedAtMs = performance.now();
      change({ overview, status: 'catching_up', error: undefined });
      reading = lantern.feed<Edit>(feed, { ...common, cursor, onEvent, onState });
    } catch (cause) {
      if (!signal.aborted) failed(cause);
    }
  }

  function onEvent(event: FeedEvent<Edit>): void {
    try {
      change({ overview: options.current.apply(view.overview as Overview, event) });
    } catch (cause) {
      failed(cause);
    }
  }

  function onState(status: TopicState): void {
    if (status !== 'closed') change({ status });
    else if (lantern.state === 'closed') ended();
  }

  start();
  return { close };
}
