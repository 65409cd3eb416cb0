import { Addresses } from './addresses.ts';
import { reconnectMs, STABLE_MS } from './backoff.ts';
import { LanternError } from './error.ts';
import type { Frame, Request } from './frames.ts';
import { type Token, Tokens } from './tokens.ts';

export type ConnectionState = 'connecting' | 'connected' | 'closed';

/** The part of the standard `WebSocket` that the client uses. The `ws` package has it too. */
export type SocketClass = new (url: string) => Socket;

interface Socket {
  send(text: string): void;
  close(): void;
  addEventListener(type: 'open' | 'error', listener: () => void): void;
  addEventListener(type: 'message', listener: (event: { data: unknown }) => void): void;
  addEventListener(type: 'close', listener: (event: { code: number }) => void): void;
}

export interface ConnectionOptions {
  /** Replicas or their load balancers, such as `https://sydney.example.com`. All count as equal. */
  addresses: readonly string[];
  /** Leave it out if the cluster runs with `auth: none`. */
  token?: Token;
  /** For runtimes with no global `WebSocket`, such as Node 20. */
  WebSocket?: SocketClass;
}

interface Listener {
  state(state: ConnectionState): void;
  frame(frame: Frame, text: string): void;
  error(error: LanternError): void;
}

const OPEN_TIMEOUT_MS = 10_000;
const SILENCE_TIMEOUT_MS = 35_000;
const CHECK_EVERY_MS = 1_000;
const CLOSE_UNAUTHORIZED = 4401;

/**
 * Keeps one authenticated socket open to some replica, and knows nothing of topics.
 *
 * Deadlines are wall-clock times that get checked, not timers that get trusted: a background tab's
 * timers run late, and a sleeping machine's not at all.
 */
export class Connection {
  readonly #addresses: Addresses;
  readonly #tokens: Tokens;
  readonly #Socket: SocketClass;
  readonly #listener: Listener;
  readonly #checkTimer: ReturnType<typeof setInterval>;
  #state: ConnectionState = 'connecting';
  #socket: Socket | undefined;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #deadlineMs = 0;
  #connectedAtMs = 0;
  #failures = 0;

  constructor(options: ConnectionOptions, listener: Listener) {
    this.#addresses = Addresses.of(options.addresses, 'ws', '/v1/ws');
    this.#tokens = new Tokens(options.token);
    this.#Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.#Socket) {
      throw new TypeError('this runtime has no WebSocket: pass one, such as the "ws" package\'s');
    }
    this.#listener = listener;
    this.#checkTimer = setInterval(() => this.#check(), CHECK_EVERY_MS);
    globalThis.addEventListener?.('online', this.#online);
    globalThis.document?.addEventListener('visibilitychange', this.#wake);
    void this.#open();
  }

  get state(): ConnectionState {
    return this.#state;
  }

  /** Does nothing while there is no connection: each new one is told everything afresh. */
  send(request: Request): void {
    if (this.#state === 'connected') this.#socket?.send(JSON.stringify(request));
  }

  /** Gives up on this replica, and tries the next after a random wait. */
  drop(error?: LanternError): void {
    if (this.#state === 'closed') return;
    // A full replica accepts a socket only to close it, so connecting alone is not a success.
    const stable = this.#state === 'connected' && Date.now() - this.#connectedAtMs >= STABLE_MS;
    if (stable) this.#failures = 0;
    this.#abandonSocket();
    this.#addresses.failed(this.#addresses.current);
    this.#openLater();
    this.#enter('connecting');
    if (error) this.#listener.error(error);
  }

  close(): void {
    this.#abandonSocket();
    clearTimeout(this.#retryTimer);
    this.#retryTimer = undefined;
    clearInterval(this.#checkTimer);
    globalThis.removeEventListener?.('online', this.#online);
    globalThis.document?.removeEventListener('visibilitychange', this.#wake);
    this.#enter('closed');
  }

  #openLater(): void {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = setTimeout(() => this.#open(), reconnectMs(this.#failures++));
  }

  async #open(): Promise<void> {
    this.#retryTimer = undefined;
    try {
      const token = await this.#tokens.get();
      if (this.#state !== 'closed') this.#attach(new this.#Socket(this.#addresses.current), token);
    } catch (error) {
      this.drop(
        error instanceof LanternError ? error : new LanternError('unreachable', `${error}`),
      );
    }
  }

  #attach(socket: Socket, token: string | undefined): void {
    this.#socket = socket;
    this.#deadlineMs = Date.now() + OPEN_TIMEOUT_MS;
    socket.addEventListener('open', () => {
      if (socket !== this.#socket) return;
      if (token === undefined) this.#connected();
      else socket.send(JSON.stringify({ type: 'auth', token } satisfies Request));
    });
    socket.addEventListener('message', ({ data }) => {
      if (socket === this.#socket) this.#receive(String(data));
    });
    socket.addEventListener('error', () => {
      if (socket === this.#socket) this.drop();
    });
    socket.addEventListener('close', ({ code }) => {
      if (socket !== this.#socket) return;
      if (code !== CLOSE_UNAUTHORIZED) return this.drop();
      this.#tokens.refused();
      this.drop(new LanternError('unauthorized', 'the token is missing, bad or expired'));
    });
  }

  #connected(): void {
    this.#connectedAtMs = Date.now();
    this.#deadlineMs = this.#connectedAtMs + SILENCE_TIMEOUT_MS;
    this.#enter('connected');
  }

  #receive(text: string): void {
    const frame = parse(text);
    if (!frame) {
      this.drop(new LanternError('protocol', 'the replica sent a frame that is not a JSON object'));
      return;
    }
    if (this.#state === 'connected') {
      this.#deadlineMs = Date.now() + SILENCE_TIMEOUT_MS;
      // Frames are never throttled, so pings keep a background tab's token fresh.
      if (frame.type === 'ping') this.#check();
    } else if (frame.type === 'authed') this.#connected();
    this.#listener.frame(frame, text);
  }

  #check(): void {
    if (this.#socket && Date.now() >= this.#deadlineMs) this.drop();
    else if (this.#state === 'connected' && this.#tokens.due) {
      this.#tokens.get().then(
        (token) => token && this.send({ type: 'auth', token }),
        (error) => this.#listener.error(error),
      );
    }
  }

  /** Someone is looking again, and should not sit out a long wait. */
  readonly #wake = (): void => {
    if (globalThis.document?.hidden) return;
    this.#failures = 0;
    if (this.#retryTimer) this.#openLater();
    else this.#check();
  };

  /** A socket from before the network came back is most likely dead, and would not say so. */
  readonly #online = (): void => {
    this.#failures = 0;
    if (this.#socket || this.#retryTimer) this.drop();
  };

  #abandonSocket(): void {
    const socket = this.#socket;
    this.#socket = undefined;
    socket?.close();
  }

  #enter(state: ConnectionState): void {
    if (state === this.#state) return;
    this.#state = state;
    this.#listener.state(state);
  }
}

function parse(text: string): Frame | null {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}
