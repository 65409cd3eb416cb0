import { once } from 'node:events';
import { createServer, type IncomingMessage, type ServerResponse } from 'node:http';
import type { AddressInfo, Socket } from 'node:net';
import { text } from 'node:stream/consumers';
import type { TestContext } from 'node:test';
import { type WebSocket, WebSocketServer } from 'ws';
import { type Draft, failure, HomeRules } from '../typescript/test/fake-home.ts';
import { PROJECT } from './scene.ts';

/** A request that came within its window. */
export interface Post {
  address: string;
  path: string | undefined;
  atMs: number;
  token: string | undefined;
  seal: string | undefined;
  window: string | undefined;
  body: string;
  drafts: Draft[];
}

/** A frame from a client. */
export interface Ask {
  peer: Peer;
  type: string;
  topic: string;
  cursor?: string;
  last?: number;
  every_ms?: number;
  token?: string;
  seal?: string;
}

/** With no response, the connection is cut. */
export type PostStep = (post: Post) => Response | undefined | Promise<Response | undefined>;
export type AskStep = (ask: Ask) => void;

/** One WebSocket. */
export class Peer {
  /** How to send each of its topics' news. */
  readonly streams = new Map<string, () => void>();
  isSilent = false;

  constructor(
    readonly address: string,
    readonly socket: WebSocket,
    /** Its client offered compression, and did not decline it in the URL. */
    readonly mayCompress: boolean,
    readonly wire: Socket,
  ) {}

  send(...frames: (object | string)[]): void {
    if (this.isSilent) return;
    for (const frame of frames) {
      this.socket.send(typeof frame === 'string' ? frame : JSON.stringify(frame));
    }
  }
}

/**
 * Two addresses of one region, in the epoch `e`. A case lists the steps that answer the first
 * requests. After those the server behaves well, so every case can check that the library recovers.
 */
export class ScriptedServer {
  readonly addresses: string[] = [];
  readonly home = new HomeRules();
  readonly posts: Post[] = [];
  readonly postSteps: PostStep[] = [];
  readonly peers: Peer[] = [];
  readonly asks: Ask[] = [];
  /** They answer `subscribe` and `watch` within `PROJECT`. Topics may be asked for in any order. */
  readonly askSteps: AskStep[] = [];
  /** They answer `auth`. */
  readonly authSteps: AskStep[] = [];
  /** These close each new socket at once. */
  readonly fullAddresses = new Set<string>();
  readonly refusedTokens = new Set<string | undefined>();
  readonly #logs = new Map<string, string[]>();
  afterPostSteps: PostStep = (post) => this.home.store(post);
  tokenLifeMs = 3_600_000;

  static async start(t: TestContext): Promise<ScriptedServer> {
    const server = new ScriptedServer();
    await Promise.all([server.#listen(t), server.#listen(t)]);
    return server;
  }

  /** Adds events to what subscribers can read. */
  emit(topic: string, ...data: (string | number)[]): void {
    this.#logs.set(topic, [...this.#log(topic), ...data.map(String)]);
    for (const peer of this.peers) peer.streams.get(topic)?.();
  }

  asked(type: string): Ask[] {
    return this.asks.filter((ask) => ask.type === type);
  }

  /** Answers a `subscribe` or a `watch` as a replica does. */
  serve({ peer, type, topic, cursor, last = 0 }: Ask): void {
    const head = this.#log(topic).length;
    const start = type === 'watch' ? 0 : Math.max(0, head - last);
    let seq = cursor === undefined ? start : Number(cursor.replace('e-', ''));
    const send = (fields: object) =>
      peer.send(`${JSON.stringify(fields).slice(0, -1)},"data":${this.#log(topic)[seq - 1]}}`);
    const sendNews = () => {
      while (seq < this.#log(topic).length) {
        seq = type === 'watch' ? this.#log(topic).length : seq + 1;
        if (type === 'watch') send({ type: 'value', topic, epoch: 'e', seq });
        else send({ type: 'event', topic, seq });
      }
    };
    if (type === 'watch') peer.send({ type: 'watching', topic, epoch: 'e', head });
    else peer.send({ type: 'subscribed', topic, epoch: 'e', seq, head });
    peer.streams.set(topic, sendNews);
    sendNews();
  }

  #log(topic: string): string[] {
    return this.#logs.get(topic) ?? [];
  }

  async #listen(t: TestContext): Promise<void> {
    const http = createServer({ keepAliveTimeout: 0 });
    await once(http.listen(0, '127.0.0.1'), 'listening');
    const address = `http://127.0.0.1:${(http.address() as AddressInfo).port}`;
    this.addresses.push(address);
    http.on('request', (request, response) => {
      this.#post(address, request, response).catch(() => response.destroy());
    });
    new WebSocketServer({ server: http }).on('connection', (socket, request) => {
      if (this.fullAddresses.has(address)) return socket.close(1013);
      const offers = 'sec-websocket-extensions' in request.headers;
      const declines = /[?&]compress=0/.test(`${request.url}`);
      const peer = new Peer(address, socket, offers && !declines, request.socket);
      const pings = setInterval(() => peer.send({ type: 'ping' }), 500);
      this.peers.push(peer);
      socket.on('message', (frame) => this.#answer({ peer, ...JSON.parse(String(frame)) }));
      socket.on('close', () => clearInterval(pings)).on('error', () => socket.terminate());
    });
    t.after(() => {
      http.close().closeAllConnections();
      for (const { socket } of this.peers) socket.terminate();
    });
  }

  #answer(ask: Ask): void {
    const { peer, type, topic } = ask;
    if (peer.socket.readyState !== peer.socket.OPEN) return;
    this.asks.push(ask);
    if (type === 'auth') {
      const step = this.authSteps.shift();
      if (step) step(ask);
      else if (this.refusedTokens.has(ask.token)) peer.socket.close(4401, 'the token has expired');
      else peer.send({ type: 'authed', expires_in_ms: this.tokenLifeMs });
    } else if (type === 'unsubscribe') {
      peer.streams.delete(topic);
      peer.send({ type: 'unsubscribed', topic });
    } else if (peer.streams.has(topic)) {
      peer.send({ type: 'error', topic, error: 'already_subscribed', message: '' });
    } else if (type === 'subscribe' || type === 'watch') {
      const step = topic.startsWith(PROJECT) ? this.askSteps.shift() : undefined;
      (step ?? (() => this.serve(ask)))(ask);
    }
  }

  async #post(address: string, request: IncomingMessage, response: ServerResponse): Promise<void> {
    const headers = request.headers as Record<string, string | undefined>;
    const body = await text(request);
    const answer = await this.#decide({
      address,
      path: request.url,
      atMs: performance.now(),
      token: headers.authorization?.replace('Bearer ', ''),
      seal: headers['lantern-seal'],
      window: headers['lantern-window'],
      body,
      drafts: JSON.parse(body),
    });
    if (!answer) return void response.destroy();
    response.writeHead(answer.status, Object.fromEntries(answer.headers)).end(await answer.text());
  }

  #decide(post: Post): ReturnType<PostStep> {
    if (this.refusedTokens.has(post.token)) return failure(401, 'unauthorized');
    const ofWindow = this.home.store({ ...post, drafts: [] });
    if (post.path === '/v1/publish' && !ofWindow.ok) return ofWindow;
    this.posts.push(post);
    return (this.postSteps.shift() ?? this.afterPostSteps)(post);
  }
}
