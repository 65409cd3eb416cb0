import { Addresses } from './addresses.ts';
import { redialMs, STABLE_MS } from './backoff.ts';
import { now, steadyMs } from './clock.ts';
import { diagnoser } from './diagnosis.ts';
import { LanternError } from './error.ts';
import { type Frame, parseFrame, type Request } from './frames.ts';
import { Lease } from './lease.ts';
import {
  CLOSE_BAD_DATA,
  CLOSE_BUSY,
  CLOSE_FOR_GOOD,
  CLOSE_PROTOCOL_ERROR,
  CLOSE_RESTARTING,
  CLOSE_TOO_LARGE,
  CLOSE_UNAUTHORIZED,
  NO_TOPIC,
  type Socket,
  type SocketClass,
} from './socket.ts';
import { baseOf, Fallback, REPLICAS_CODES } from './streams/fallback.ts';
import { StreamSocket } from './streams/stream-socket.ts';
import { type Token, Tokens } from './tokens.ts';
import { HIDDEN_HEARTBEAT_S, VISIBLE_HEARTBEAT_S, Watchdog } from './watchdog.ts';

export type ConnectionState = 'connecting' | 'connected' | 'closed';

export interface ConnectionOptions {
  /** Replicas or their load balancers, such as `https://sydney.example.com`. All count as equal. */
  addresses: readonly string[];
  /**
   * Leave it out if the cluster runs with `auth: none`. A function may return `null` to say that the
   * user is signed out, which closes the client with the error `signed_out`.
   */
  token?: Token | (() => string | null | Promise<string | null>);
  /** For runtimes with no global `WebSocket`, such as Node 20. */
  WebSocket?: SocketClass;
}

interface Listener {
  /** A new socket takes requests. They follow its token without waiting for the answer to that. */
  opened(): void;
  /** The page or the client is going, and this is the last chance to send anything. */
  leaving(): void;
  state(state: ConnectionState): void;
  frame(frame: Frame, text: string): void;
  /** The lease has run out, is still out, or is back. */
  lease(): void;
  shownOrHidden(): void;
  /** Which topics have yet to catch up on this socket, and where they stand. Empty if none has. */
  backlog(): string;
  error(error: LanternError): void;
  signedOut(error: LanternError): void;
}

const NO_ANSWER = 'no answer';
const BREAKS_BEFORE_REPORT = 3;
const KEEPS_CLOSING =
  'sockets open and then close; the network may be poor, or a proxy may cut or change their frames';
/** Node's sockets inflate on its thread pool, where events would wait for the application's work. */
const isNode = () =>
  Boolean((globalThis as { process?: { versions?: { node?: string } } }).process?.versions?.node);
const TOKEN_TOO_LARGE =
  'the token is over 32 KiB; grant patterns, such as "lisbon/acme/*", not lists';

/**
 * Keeps one authenticated socket open to some replica, and knows nothing of topics. A hidden tab's
 * timers may hardly run, but its frames arrive, so it is they that keep the token fresh.
 */
export class Connection {
  readonly lease = new Lease({
    ask: () => this.send({ type: 'unsubscribe', topic: NO_TOPIC }),
    changed: () => this.#listener.lease(),
  });
  readonly #addresses: Addresses;
  readonly #tokens: Tokens;
  readonly #Socket: SocketClass;
  readonly #fallback: Fallback;
  readonly #listener: Listener;
  readonly #watchdog = new Watchdog(
    () => this.#failed(NO_ANSWER),
    () => this.lease.isHeld,
  );
  readonly #page = new AbortController();
  readonly #diagnose = diagnoser(this.#page.signal);
  /** The addresses whose failure the application has been told of, in this outage. */
  readonly #explained = new Set<string>();
  /** Each home's word of how far it had come. Shown again, it tells a home that was rolled back. */
  readonly #seals = new Map<string, string>();
  #state: ConnectionState = 'connecting';
  #socket: Socket | undefined;
  #isOpen = false;
  /** The page is in the browser's back/forward cache. */
  #isCached = false;
  /** This socket has brought a frame. */
  #isHeard = false;
  /** The newest, which the socket has been sent if it is open. */
  #token: string | undefined;
  #renewal: Promise<void> | undefined;
  #renewed: Promise<void> = Promise.resolve();
  #renewalsAsked = 0;
  #renewalsDone = 0;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #heartbeatS = VISIBLE_HEARTBEAT_S;
  /** When it dialled, or sent its first token. */
  #greetedAt = now();
  #connectedAtMs = 0;
  #failures = 0;
  /** This socket or the next declines compression. Breaks make the two kinds take turns. */
  #isPlain = isNode();
  /** Sockets in a row that opened and then broke. */
  #breaks = 0;
  /** The last of those, if they met a protocol error with one backlog. A poor network lets it move. */
  #wedges = 0;
  /** As it was at the last break. */
  #backlog = '';

  constructor(options: ConnectionOptions, listener: Listener) {
    this.#addresses = Addresses.of(options.addresses, 'ws', '/v1/ws');
    this.#tokens = new Tokens(options.token, listener.signedOut);
    this.#Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.#Socket) {
      throw new TypeError('this runtime has no WebSocket: pass one, such as the "ws" package\'s');
    }
    this.#listener = listener;
    this.#fallback = new Fallback(this.#Socket, {
      url: () => this.#addresses.current,
      greeting: () =>
        this.#token === undefined
          ? { type: 'heartbeat', seconds: this.#heartbeatS }
          : { type: 'auth', token: this.#token },
      wedges: () => (this.#state === 'closed' ? 0 : this.#wedges),
      isConnected: () => this.#state === 'connected',
      changed: () => this.#networkChanged(),
    });
    const { signal } = this.#page;
    globalThis.addEventListener?.('online', () => this.#networkChanged(), { signal });
    globalThis.addEventListener?.(
      'offline',
      () => this.#networkChanged(new LanternError('unreachable', 'this device is offline')),
      { signal },
    );
    globalThis.document?.addEventListener('visibilitychange', () => this.#shownOrHidden(), {
      signal,
    });
    globalThis.document?.addEventListener('freeze', () => this.lease.revoke(), { signal });
    globalThis.addEventListener?.('pagehide', ({ persisted }) => this.#pageLeft(persisted), {
      signal,
    });
    globalThis.addEventListener?.('pageshow', () => this.#pageShown(), { signal });
    void this.#open();
  }

  get state(): ConnectionState {
    return this.#state;
  }

  /** It may be so a round trip before it is `connected`. */
  get isOpen(): boolean {
    return this.#isOpen;
  }

  /** A full replica accepts a socket only to close it, so connecting alone is not a success. */
  get #isStable(): boolean {
    return this.#state === 'connected' && steadyMs() - this.#connectedAtMs >= STABLE_MS;
  }

  /** Does nothing while no socket is open: each new one is told everything afresh. */
  send(request: Request): void {
    if (this.#isOpen) this.#socket?.send(JSON.stringify(request));
  }

  /** Gives up on this replica, and tries another after a random wait. */
  drop(error?: LanternError): void {
    if (this.#state === 'closed') return;
    if (this.#isOpen) this.#isPlain = isNode();
    if (this.#isStable) {
      this.#failures = 0;
      if (!(this.#socket instanceof StreamSocket)) this.#breaks = this.#wedges = 0;
      this.#explained.clear();
      this.#addresses.scatter();
    } else this.#addresses.failed(this.#addresses.current);
    this.#abandonSocket();
    this.#openLater();
    this.#enter('connecting');
    if (error) this.#listener.error(error);
  }

  /** Callers that come together share one new token. */
  renewToken(): Promise<void> {
    this.#renewal ??= this.#tokens.settled().then(async () => {
      this.#renewal = undefined;
      if (this.#state !== 'closed') this.#sendToken(await this.#tokens.renew());
    });
    const done = () => void this.#renewalsDone++;
    this.#renewalsAsked++;
    this.#renewed = this.#renewal.then(done, done);
    return this.#renewal;
  }

  /**
   * Call it as a request is sent. If the application has asked for a newer token than that request
   * had, the result gives a promise that ends once the token has been sent, or has failed.
   */
  noteToken(): () => Promise<void> | undefined {
    const done = this.#renewalsDone;
    return () => (this.#renewalsAsked > done ? this.#renewed : undefined);
  }

  close(): void {
    this.#listener.leaving();
    this.#abandonSocket(CLOSE_FOR_GOOD);
    clearTimeout(this.#retryTimer);
    this.#page.abort();
    this.#fallback.stop();
    this.#enter('closed');
  }

  #openLater(): void {
    clearTimeout(this.#retryTimer);
    const waitMs = redialMs(this.#failures++, this.#addresses.count);
    this.#retryTimer = setTimeout(() => this.#open(), waitMs);
  }

  /** A new connection need not find out again that WebSockets to these addresses are blocked. */
  learnFrom(other: Connection): void {
    this.#fallback.startFrom(other.#fallback);
  }

  async #open(): Promise<void> {
    this.#retryTimer = undefined;
    try {
      const token = await this.#tokens.newest();
      if (this.#state === 'closed' || this.#isCached || this.#socket) return;
      this.#heartbeatS = this.#wantedHeartbeatS();
      const plain = this.#isPlain ? '&compress=0' : '';
      const url = `${this.#addresses.current}?heartbeat=${this.#heartbeatS}&clock=1&movable=1${plain}`;
      this.#attach(this.#fallback.isBlocked ? this.#streams(token) : new this.#Socket(url), token);
    } catch (error) {
      if (error instanceof LanternError) this.drop(error);
      else this.#failed(`${error}`); // Firefox throws if the page's policy forbids the socket.
    }
  }

  #streams(token: string | undefined): Socket {
    return new StreamSocket(baseOf(this.#addresses.current), token, {
      proven: (sentAt) => this.lease.prolong(sentAt),
      isSurelyBlocked: () => this.#fallback.isSurelyBlocked,
    });
  }

  #attach(socket: Socket, token: string | undefined): void {
    this.#socket = socket;
    this.#token = token;
    this.#greetedAt = now();
    this.#watchdog.start();
    socket.addEventListener('open', () => {
      if (socket !== this.#socket) return;
      this.#isOpen = true;
      if (token !== undefined) this.#greetedAt = now();
      this.#sendToken(this.#token);
      const seal = [...this.#seals.values()].join();
      this.send({ type: 'heartbeat', seconds: this.#heartbeatS, seal });
      this.#listener.opened();
      if (token === undefined) this.#connected();
    });
    socket.addEventListener('message', ({ data }) => {
      this.lease.check(); // The application may hear of it, and close the client.
      if (socket === this.#socket) this.#receive(String(data));
    });
    socket.addEventListener('error', (event) => {
      // That is all that a browser says of a frame that it cannot read. Firefox says it of a reset too.
      if (socket === this.#socket) this.#broke(true, (event as { message?: string }).message);
    });
    socket.addEventListener('close', ({ code, reason }) => {
      if (socket !== this.#socket) return;
      // With its token accepted, it is a proxy that has found a frame too large.
      if (code === CLOSE_TOO_LARGE && this.#state === 'connected') this.#broke(true, reason);
      else if (code === CLOSE_UNAUTHORIZED || code === CLOSE_TOO_LARGE) {
        const cause = code === CLOSE_TOO_LARGE ? TOKEN_TOO_LARGE : reason;
        this.#tokens.refused();
        this.drop(new LanternError('unauthorized', cause || 'the token was refused'));
      } else if (code === CLOSE_BUSY) {
        this.#failed(reason, async () => 'the replica is full or not ready');
      } else if (code === CLOSE_RESTARTING && this.#state !== 'connected') {
        this.#failed(reason, async () => 'the replica is stopping or restarting');
      } else if (code === CLOSE_PROTOCOL_ERROR || code === CLOSE_BAD_DATA)
        this.#broke(true, reason);
      else if (this.#isStable || REPLICAS_CODES.includes(code)) this.#failed(reason);
      else this.#broke(false, reason);
    });
  }

  /** It has ended in a protocol error, or soon and with no reason from a replica. */
  #broke(isProtocolError: boolean, detail?: string): void {
    if (!this.#isOpen || this.#socket instanceof StreamSocket) {
      this.#failed(detail);
      return;
    }
    const breaks = this.#isStable ? 1 : this.#breaks + 1;
    const wasPlain = this.#isPlain;
    const backlog = this.#listener.backlog();
    this.#failed(detail, breaks >= BREAKS_BEFORE_REPORT ? async () => KEEPS_CLOSING : undefined);
    // Node risks compression only if an event may be too large to pass without it.
    this.#isPlain = !wasPlain || (isNode() && !(backlog && breaks > 1));
    this.#breaks = breaks;
    if (backlog !== this.#backlog) this.#wedges = 0;
    this.#wedges = isProtocolError && backlog ? this.#wedges + 1 : 0;
    this.#backlog = backlog;
    void this.#fallback.broke();
  }

  /** One failure is routine. From the second in a row, each address's is explained once. */
  #failed(detail?: string, explain = this.#state === 'connected' ? null : this.#diagnose): void {
    const url = this.#addresses.current;
    if (!this.#isHeard) this.#fallback.unanswered(detail === NO_ANSWER);
    this.drop();
    if (!explain || this.#failures < 2 || this.#explained.has(url)) return;
    this.#explained.add(url);
    void explain(url).then((cause) => {
      if (this.#state !== 'connecting') return void this.#explained.delete(url);
      const message = `cannot connect to ${url}${detail ? ` (${detail})` : ''}: ${cause}`;
      this.#listener.error(new LanternError('unreachable', message));
    });
  }

  #connected(): void {
    this.#connectedAtMs = steadyMs();
    this.#watchdog.expect(this.#heartbeatS);
    this.lease.start(this.#greetedAt);
    this.#enter('connected');
    this.#adjustHeartbeat();
  }

  #receive(text: string): void {
    const frame = parseFrame(text);
    if (!frame) {
      this.#broke(true);
      const message = 'the replica sent a frame that is not a JSON object';
      this.#listener.error(new LanternError('protocol', message));
      return;
    }
    if (!this.#isHeard && !this.#fallback.isBlocked) this.#fallback.stop();
    this.#isHeard = true;
    if (this.#state === 'connected') {
      this.#watchdog.expect(this.#heartbeatS, frame.type === 'ping' ? frame.next_bytes : 0);
      if (frame.type === 'ping' && typeof frame.at_ms === 'number') this.lease.pinged(frame.at_ms);
      if (this.#tokens.due) this.#renew();
    }
    if (frame.type === 'authed') {
      if (this.#token && frame.expires_in_ms !== undefined) {
        this.#tokens.accepted(this.#token, frame.expires_in_ms);
      }
      if (this.#state === 'connected') this.#adjustHeartbeat();
      else this.#connected();
    }
    if (frame.type === 'unsubscribed' && frame.topic === NO_TOPIC) this.lease.answered();
    else if (frame.type === 'seal') this.#seals.set(frame.home, frame.seal);
    else this.#listener.frame(frame, text);
  }

  #renew(): void {
    this.#tokens.newest().then(
      (token) => this.#sendToken(token),
      (error) => this.#state !== 'closed' && this.#listener.error(error),
    );
  }

  #sendToken(token: string | undefined): void {
    if (token === undefined) return;
    this.#token = token;
    this.send({ type: 'auth', token });
  }

  /** Even a hidden tab needs frames often enough to renew its token. */
  #wantedHeartbeatS(): number {
    const longestS = globalThis.document?.hidden ? HIDDEN_HEARTBEAT_S : VISIBLE_HEARTBEAT_S;
    return Math.max(1, Math.min(longestS, Math.floor(this.#tokens.checkEveryMs / 1000)));
  }

  #adjustHeartbeat(): void {
    const seconds = this.#wantedHeartbeatS();
    if (this.#state !== 'connected' || seconds === this.#heartbeatS) return;
    this.#heartbeatS = seconds;
    this.send({ type: 'heartbeat', seconds });
    this.#watchdog.expect(seconds);
  }

  /** Someone who is looking again should neither sit out a long wait, nor trust a dead socket. */
  #shownOrHidden(): void {
    if (!globalThis.document.hidden) {
      this.#failures = 0;
      if (this.#retryTimer) this.#openLater();
      else if (this.#socket && this.#watchdog.overdue) this.drop();
    }
    this.#adjustHeartbeat();
    this.lease.review();
    this.#listener.shownOrHidden();
  }

  /** A browser keeps a cached page's socket open, and answers its pings, for many minutes. */
  #pageLeft(isCached: boolean): void {
    this.#listener.leaving();
    if (!isCached) return;
    this.#isCached = true;
    this.#abandonSocket(CLOSE_FOR_GOOD);
    clearTimeout(this.#retryTimer);
    this.#retryTimer = undefined;
    this.#enter('connecting');
  }

  #pageShown(): void {
    if (!this.#isCached) return;
    this.#isCached = false;
    this.#failures = 0;
    void this.#open();
  }

  /** The socket is most likely dead, and would not say so. */
  #networkChanged(error?: LanternError): void {
    this.#failures = 0;
    if (this.#socket || this.#retryTimer) this.drop(error);
  }

  #abandonSocket(code?: number): void {
    const socket = this.#socket;
    this.#socket = undefined;
    this.#isOpen = this.#isHeard = false;
    this.#watchdog.stop();
    this.lease.stop();
    socket?.close(code);
  }

  #enter(state: ConnectionState): void {
    if (state === this.#state) return;
    this.#state = state;
    this.#listener.state(state);
  }
}
