import { Addresses, type Homes } from './addresses.ts';
import { bind } from './bind.ts';
import { Channel, type Host } from './channel.ts';
import { Connection, type ConnectionOptions, type ConnectionState } from './connection.ts';
import { LanternError, notify, refusalOf } from './error.ts';
import { type FeedOptions, FeedReader } from './feed.ts';
import { Follower, type FollowerHost, type FollowOptions, HOST_OF, type Kept } from './follow.ts';
import type { Frame, HomeState } from './frames.ts';
import { type JoinOptions, type Membership, Rooms } from './presence.ts';
import {
  type InnerOptions,
  type SubscribeOptions,
  Subscriber,
  type Subscription,
} from './subscription.ts';
import { PACES, Watch, type Watcher, type WatchOptions } from './watch.ts';

/** How fresh one home region's topics are. Losing the connection makes it `cut_off`. */
export interface Status {
  readonly home: string;
  readonly state: HomeState;
  /** An upper bound, or `null` if none is known. */
  readonly lagMs: number | null;
}

export interface LanternOptions extends ConnectionOptions {
  /** These homes' topics use these addresses, over a connection for each home. */
  homes?: Homes;
  onState?(state: ConnectionState): void;
  onStatus?(status: Status): void;
  /** Trouble that the client is already working around. By default it goes to the console. */
  onError?(error: LanternError): void;
}

/** The most lag that a replica calls `live`. */
const LIVE_MS = 1_000;
/** How often a replica repeats any other status, whose lag may have grown by as much since. */
const STATUS_EVERY_MS = 2_000;
const MAX_LAST = 1_000;

/** One connection, for up to 1,000 topics. It opens at once, and mends itself until closed. */
export class Lantern {
  readonly state: ConnectionState = 'connecting';
  /** Why it closed by itself, which is only ever `signed_out`. */
  readonly error: LanternError | undefined;
  readonly #options: LanternOptions;
  readonly #rooms: Rooms;
  readonly #host: Host;
  readonly #followerHost: FollowerHost;
  readonly #channels = new Map<string, Channel>();
  readonly #watches = new Map<string, Watch>();
  readonly #watchHost: Host;
  /** A connection has one stream of a topic, so this one watches those that are also subscribed. */
  #second: Lantern | undefined;
  /** The one that the application holds. It has the `error` before any subscription closes. */
  #first: Lantern = this;
  /** For the `homes` that have been used. */
  readonly #abroad = new Map<string, Lantern>();
  readonly #followers = new Set<Kept>();
  /** What the replica last said of each home. */
  readonly #homes = new Map<string, Status>();
  /** Homes with no topic left. The replica says nothing more of those until they have one again. */
  readonly #unwatched = new Set<string>();
  /** Unanswered unsubscribes. Until then, a topic's frames belong to its earlier stream. */
  readonly #leaving = new Map<string, number>();

  constructor(options: LanternOptions) {
    this.#options = options;
    Addresses.byHome(options.homes, 'ws', ''); // A bad address throws now, and not on first use.
    const connection = new Connection(options, {
      opened: () => this.#startAfresh(),
      leaving: () => this.#rooms.sayGoodbye(),
      state: (state) => this.#entered(state),
      frame: (frame, text) => this.#receive(frame, text),
      lease: () => {
        for (const home of this.#homes.keys()) this.#tell(home);
      },
      shownOrHidden: () => {
        for (const watch of this.#watches.values()) watch.pauseOrResume();
      },
      backlog: () => [...this.#streams()].map(([, stream]) => stream.backlog).join(''),
      error: this.#report,
      signedOut: (error) => this.#first.#signOut(error),
    });
    this.#host = {
      connection,
      homeState: (topic) =>
        this.#unwatched.has(homeOf(topic)) ? undefined : this.#status(homeOf(topic))?.state,
      unsubscribe: (topic) => {
        this.#leaving.set(topic, (this.#leaving.get(topic) ?? 0) + 1);
        connection.send({ type: 'unsubscribe', topic });
      },
      forget: (topic) => {
        this.#channels.delete(topic);
        if (this.state === 'connecting') this.#ended(topic); // No replica will confirm it.
      },
      report: this.#report,
    };
    this.#watchHost = { ...this.#host, forget: (topic) => this.#watches.delete(topic) };
    this.#rooms = new Rooms(this.#host, (topic) => this.#ended(topic));
    this.#followerHost = {
      connection,
      subscribe: (topic, inner) => this.#read(topic, inner),
      delayMs: (topic) => this.#delayMs(homeOf(topic)),
      quietSince: (topic) => this.#channels.get(topic)?.quietSince,
      ownedAfter: (topic) => this.#channels.get(topic)?.ownedAfter,
      reading: (topic) => this.#channels.get(topic),
      newEpochAtMs: Number.NEGATIVE_INFINITY,
      keep: (follower) => this.#followers.add(follower),
      forget: (follower) => this.#followers.delete(follower),
      report: this.#report,
    };
    bind(this, 'subscribe', 'watch', 'feed', 'follow', 'join', 'renewToken', 'close');
  }

  /** Delivers a topic's events in order, with no gap and no repeat, or says that it cannot. */
  subscribe<T = unknown>(topic: string, options: SubscribeOptions<T>): Subscription {
    this.#check(topic);
    if (!options.onEvent || !options.onReset) {
      throw new TypeError('subscribe needs onEvent, and onReset to hear of missed events');
    }
    const { last = 0 } = options;
    if (!Number.isInteger(last) || last < 0 || last > MAX_LAST) {
      throw new RangeError('last is a whole number of events, up to 1,000');
    }
    return this.#clientOf(topic).#read(topic, options);
  }

  /** Gives a topic's newest event, and then newer ones. It skips any that are out of date. */
  watch<T = unknown>(topic: string, options: WatchOptions<T>): Subscription {
    this.#check(topic);
    if (!options.onValue || !options.onNoValue) {
      throw new TypeError('watch needs onValue, and onNoValue to hear that there is none');
    }
    if (!PACES.includes(options.everyMs ?? 0)) {
      throw new RangeError('everyMs is 0, 250, 1000 or 5000');
    }
    return this.#clientOf(topic).#watch(topic, options);
  }

  #watch(topic: string, options: WatchOptions): Subscription {
    const isOnSecond = this.#second ? this.#second.#watches.has(topic) : false;
    const client = isOnSecond || this.#channels.has(topic) ? this.#secondClient() : this;
    const watch = client.#watches.get(topic) ?? new Watch(topic, client.#watchHost);
    const watcher: Watcher = { options, state: 'connecting' };
    client.#watches.set(topic, watch);
    watch.add(watcher);
    return handle(topic, watcher, () => watch.remove(watcher));
  }

  /** Delivers every event of a project or a home, such as `lisbon/acme/*`, under one cursor. */
  feed<T = unknown>(feed: string, options: FeedOptions<T>): Subscription {
    this.#check(feed);
    if (!options.onEvent || !options.onReset) {
      throw new TypeError('feed needs onEvent, and onReset to hear of missed events');
    }
    const reader = new FeedReader(feed, options, this.subscribe, this.#report);
    return handle(feed, reader, () => reader.close());
  }

  /** Loads a snapshot, delivers the events after it, and does both again when in doubt. */
  follow<T = unknown>(topic: string, options: FollowOptions<T>): Subscription {
    this.#check(topic);
    if (!options.onEvent || !options.load) throw new TypeError('follow needs load and onEvent');
    const follower = new Follower(topic, options, this[HOST_OF](topic));
    return handle(topic, follower, () => follower.close());
  }

  /** @internal */
  readonly [HOST_OF] = (topic: string): FollowerHost => this.#clientOf(topic).#followerHost;

  /** Enters a topic's roster, until you leave or close. It joins again after each reconnect. */
  join<State = unknown, Info = unknown>(
    topic: string,
    options: JoinOptions<State, Info>,
  ): Membership<State> {
    this.#check(topic);
    return this.#clientOf(topic).#rooms.join(topic, options);
  }

  /** Calls the token function now, and goes on with its token. Rejects with `no_token`. */
  async renewToken(): Promise<void> {
    await Promise.all([this.#host.connection, ...this.#others()].map((one) => one.renewToken()));
  }

  /** Ends the connection and every subscription. Their cursors stay readable. */
  close(): void {
    this.#host.connection.close();
    for (const follower of this.#followers) follower.end();
    this.#channels.clear();
    this.#watches.clear();
    for (const other of this.#others()) other.close();
  }

  #secondClient(): Lantern {
    if (this.#second) return this.#second;
    this.#second = this.#another({
      onStatus: (status) => {
        if (this.#leavesToSecond(status.home)) this.#options.onStatus?.(status);
      },
    });
    this.#second.#host.connection.learnFrom(this.#host.connection);
    return this.#second;
  }

  /** A replica tells a connection only of the homes in which that has a topic. */
  #leavesToSecond(home: string): boolean {
    return this.#second ? this.#second.#holds(home) && !this.#holds(home) : false;
  }

  #holds(home: string): boolean {
    for (const topics of [this.#channels, this.#leaving, this.#rooms.byTopic]) {
      for (const topic of topics.keys()) if (homeOf(topic) === home) return true;
    }
    for (const [topic, watch] of this.#watches) {
      if (homeOf(topic) === home && !watch.isPaused) return true;
    }
    return false;
  }

  #say(status: Status): void {
    if (!this.#leavesToSecond(status.home)) notify(this.#options.onStatus, status);
  }

  #clientOf(topic: string): Lantern {
    const [home, { homes = {} }] = [homeOf(topic), this.#options];
    if (!Object.keys(homes).includes(home)) return this;
    const client = this.#abroad.get(home) ?? this.#another({ addresses: homes[home] });
    this.#abroad.set(home, client);
    return client;
  }

  #another(changes: Partial<LanternOptions>): Lantern {
    const client = new Lantern({
      ...this.#options,
      homes: undefined,
      onState: undefined,
      ...changes,
    });
    client.#first = this.#first;
    return client;
  }

  #others(): Lantern[] {
    return [...this.#abroad.values(), ...(this.#second ? [this.#second] : [])];
  }

  #signOut(error: LanternError): void {
    if (this.state === 'closed') return;
    Object.assign(this, { error });
    this.close();
    this.#report(error);
  }

  #check(topic: string): void {
    if (this.state === 'closed') throw new LanternError('closed', 'this client has been closed');
    // The replica judges topics, but could not name one like this in its answer.
    if (typeof topic !== 'string' || !/^\P{Cs}{1,255}$/u.test(topic)) {
      throw new LanternError('bad_topic', 'a topic is valid Unicode, of 1 to 255 bytes');
    }
  }

  #read(topic: string, options: InnerOptions): Subscription {
    const watch = this.#watches.get(topic);
    if (watch) {
      watch.moveTo(this.#secondClient().#watchHost);
      this.#secondClient().#watches.set(topic, watch);
    }
    const channel = this.#channels.get(topic) ?? new Channel(topic, this.#host);
    const subscriber = new Subscriber(options);
    this.#channels.set(topic, channel);
    channel.add(subscriber);
    return handle(topic, subscriber, () => channel.remove(subscriber));
  }

  #startAfresh(): void {
    this.#homes.clear();
    this.#unwatched.clear();
    this.#leaving.clear();
    this.#rooms.restart();
    for (const [, stream] of this.#streams()) stream.restart();
  }

  *#streams(): Iterable<[string, Channel | Watch]> {
    yield* this.#channels;
    yield* this.#watches;
  }

  #entered(state: ConnectionState): void {
    Object.assign(this, { state });
    const lost = state === 'connecting' ? [...this.#homes.keys()] : [];
    // Every channel is up to date before the application hears anything.
    if (state === 'connected') this.#retryRefused();
    else this.#startAfresh();
    for (const [, stream] of this.#streams()) stream.settle();
    this.#rooms.settle();
    for (const home of lost) this.#say({ home, state: 'cut_off', lagMs: null });
    if (state === this.state) notify(this.#options.onState, state);
  }

  #receive(frame: Frame, text: string): void {
    if (frame.type === 'error' && frame.request === 'join') {
      const error = refusalOf(`${frame.topic}`, frame);
      this.#rooms.byTopic.get(frame.topic ?? '')?.refused(error);
      return;
    }
    switch (frame.type) {
      case 'presence':
        this.#rooms.byTopic.get(frame.topic)?.receive(frame);
        break;
      case 'watching':
      case 'value':
      case 'no_value':
        if (!this.#leaving.has(frame.topic)) this.#watches.get(frame.topic)?.receive(frame, text);
        break;
      case 'event':
      case 'subscribed':
      case 'reset':
      case 'error':
        if (frame.topic !== undefined) {
          if (!this.#leaving.has(frame.topic)) {
            const watch = this.#watches.get(frame.topic);
            if (watch && frame.type === 'error') watch.receive(frame, text);
            else this.#channels.get(frame.topic)?.receive(frame, text);
          }
          if (frame.type === 'error') this.#ended(frame.topic);
        } else if (frame.type === 'error') {
          this.#report(new LanternError(frame.error, frame.message));
        }
        break;
      case 'authed':
        this.#retryRefused();
        break;
      case 'unsubscribed': {
        const left = (this.#leaving.get(frame.topic) ?? 0) - 1;
        if (left > 0) this.#leaving.set(frame.topic, left);
        else this.#leaving.delete(frame.topic);
        this.#ended(frame.topic);
        break;
      }
      case 'status':
        this.#homes.set(frame.home, { home: frame.home, state: frame.state, lagMs: frame.lag_ms });
        this.#unwatched.delete(frame.home);
        this.#tell(frame.home);
        break;
    }
  }

  #ended(topic: string): void {
    const home = homeOf(topic);
    if (this.#holds(home)) return;
    const said = this.#homes.get(home);
    if (said) this.#unwatched.add(home);
    // Paused watches still show the home, and nothing will say how old they get.
    if (said && [...this.#watches.keys()].some((paused) => homeOf(paused) === home)) {
      this.#homes.set(home, {
        home,
        state: said.state === 'live' ? 'lagging' : said.state,
        lagMs: null,
      });
      this.#tell(home);
    }
    if (this.#second) this.#second.#tell(home);
  }

  /** The replica's word holds only while the lease shows that the page is keeping up with it. */
  #status(home: string): Status | undefined {
    const said = this.#homes.get(home);
    const { lease } = this.#host.connection;
    if (!said || lease.isHeld) return said;
    if (said.state === 'live') return { home, state: 'lagging', lagMs: LIVE_MS + lease.lagMs };
    return { ...said, lagMs: said.lagMs === null ? null : said.lagMs + lease.lagMs };
  }

  #delayMs(home: string): number | null {
    const status = this.#status(home);
    if (status?.state === 'live') return 0;
    return status?.lagMs == null ? null : status.lagMs + STATUS_EVERY_MS;
  }

  #tell(home: string): void {
    for (const [topic, stream] of this.#streams()) {
      if (homeOf(topic) === home) stream.settle();
    }
    this.#rooms.settle();
    const status = this.#status(home);
    if (status) this.#say(status);
  }

  #retryRefused(): void {
    for (const room of this.#rooms.byTopic.values()) room.retry();
    for (const watch of this.#watches.values()) watch.retry();
    for (const follower of this.#followers) follower.retry?.();
  }

  readonly #report = (error: LanternError): void => {
    notify(this.#options.onError ?? console.warn, error);
  };
}

const homeOf = (topic: string) => topic.split('/', 1)[0] as string;

function handle(topic: string, source: { cursor?: string }, close: () => void): Subscription {
  return {
    topic,
    get cursor() {
      return source.cursor;
    },
    close,
  };
}
