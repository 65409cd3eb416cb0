import { TRANSIT_MS } from '../judge/check.ts';
import { type Frame, note, now, type ProbedPromise, type Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import type { Node } from '../world/node.ts';
import { type Options, request } from './http.ts';
import { openEvents, openSocket } from './streams.ts';
import { expiryOf, sign, TOKEN } from './tokens.ts';

const ANSWER_MS = 15_000;

export const gist = (frame: Frame) =>
  frame.type === 'error' ? frame.error : frame.type === 'reset' ? frame.reason : frame.type;

/** Questions with one right answer each, put to a healthy replica. They store no event. */
export class Probes {
  readonly #topic: string;

  constructor(
    private readonly run: Run,
    private readonly replica: Node,
  ) {
    this.#topic = `${replica.region}/probe/a`;
  }

  async askAll(): Promise<void> {
    await Promise.all([this.#silence(), this.#expiry(), this.#noToken(), this.#quickOnes()]);
  }

  async #quickOnes(): Promise<void> {
    await this.#input();
    await this.#access();
    await this.#renewal();
    await this.#protocol();
    const { text } = await request(this.replica.clientPort, `/v1/history?topic=${this.#topic}`);
    note(this.run, 'input', 'the head after only refused publishes', 0, JSON.parse(text).head);
  }

  async #input(): Promise<void> {
    const topic = this.#topic;
    const good = { topic, data: 1 };
    const nested = JSON.parse(`${'['.repeat(501)}${']'.repeat(501)}`);
    const large = { topic, data: 'x'.repeat(256 * 1024) };
    const cases: [string, unknown, string][] = [
      ['no data', { topic }, '400 bad_request'],
      ['an empty array', [], '400 bad_request'],
      ['501 levels', { topic, data: nested }, '413 too_large'],
      ['a star', { ...good, topic: `${topic}/*` }, '400 bad_topic'],
      ['an empty segment', { ...good, topic: `${topic}//b` }, '400 bad_topic'],
      ['a control character', { ...good, topic: `${topic}\n` }, '400 bad_topic'],
      ['a topic of 256 bytes', { ...good, topic: topic.padEnd(256, 'x') }, '400 bad_topic'],
      ['no such home', { ...good, topic: 'nowhere/a' }, '400 unknown_home'],
      ['data over 256 KiB', large, '413 too_large'],
      ['an array with one oversized event', [good, large], '413 too_large'],
      ['an array with one malformed event', [good, { topic }], '400 bad_request'],
      ['a number out of turn', { ...good, seq: 2 }, '409 wrong_seq'],
    ];
    for (const [question, body, expected] of cases) {
      await this.#http('input', question, expected, '/v1/publish', { body: JSON.stringify(body) });
    }
    const body = Buffer.from(`{"topic":"${topic}","data":"\xff"}`, 'latin1');
    await this.#http('input', 'invalid UTF-8', '400 bad_request', '/v1/publish', { body });
  }

  async #access(): Promise<void> {
    const topic = this.#topic;
    const everything = { subscribe: ['*'], publish: ['*'] };
    const cases: [string, string, string][] = [
      ['no token', '', '401 unauthorized'],
      ['an expired token', sign(everything, -2), '401 unauthorized'],
      ['a token of another secret', sign(everything, 600, 'x'.repeat(32)), '401 unauthorized'],
      ['an admin token', sign({ admin: true }, 600), '403 forbidden'],
      [
        'a token for below the topic',
        sign({ subscribe: [`${topic}/*`], publish: [`${topic}/*`] }, 600),
        '403 forbidden',
      ],
    ];
    const body = JSON.stringify({ topic, data: 1 });
    const history = `/v1/history?topic=${topic}`;
    for (const [question, token, expected] of cases) {
      await this.#http('access', `publish with ${question}`, expected, '/v1/publish', {
        body,
        token,
      });
      await this.#http('access', `history with ${question}`, expected, history, { token });
      const frames: Frame[] = [];
      const stream = openEvents(this.replica.clientPort, [{ topic }], token, (f) => frames.push(f));
      await Promise.race([stream.closed, sleep(ANSWER_MS)]);
      note(this.run, 'access', `events with ${question}`, expected.slice(4), frames.map(gist));
      stream.close();
    }
    const inUrl = `${history}&access_token=${TOKEN}`;
    await this.#http('access', 'history with a token in the URL', '401 unauthorized', inUrl, {
      token: '',
    });
    const cookie = ['access_token', 'token', 'authorization']
      .map((name) => `${name}=${TOKEN}`)
      .join('; ');
    await this.#http('access', 'history with a token in a cookie', '401 unauthorized', history, {
      token: '',
      headers: { cookie },
    });
    const state = await request(this.replica.adminPort, '/v1/state');
    note(this.run, 'access', '/v1/state without admin', 403, state.status);
    const origin = 'https://boards.example';
    const { headers } = await request(this.replica.clientPort, history, {
      token: '',
      headers: { origin },
    });
    const allowed = `${headers['access-control-allow-origin']}`;
    note(
      this.run,
      'access',
      'an error may be read by any page',
      true,
      ['*', origin].includes(allowed),
    );
  }

  async #renewal(): Promise<void> {
    const topic = this.#topic;
    const got = new Set<string>();
    const messages = [
      { type: 'auth', token: TOKEN },
      { type: 'subscribe', topic },
    ];
    const socket = openSocket(this.replica.clientPort, messages, (frame) => {
      got.add(gist(frame));
      if (frame.type !== 'subscribed') return;
      socket.send({ type: 'auth', token: sign({ subscribe: [`${topic}/*`] }, 600) });
    });
    const isEnded = await eventually(
      ANSWER_MS,
      () => got.has('subscribed') && got.has('forbidden'),
    );
    note(this.run, 'access', 'a narrower token ends a subscription', true, isEnded);
    socket.close();
  }

  async #protocol(): Promise<void> {
    const topic = this.#topic;
    const subscribe = { type: 'subscribe', topic };
    const unsubscribe = { type: 'unsubscribe', topic };
    const history = `/v1/history?topic=${topic}`;
    const { cursor } = JSON.parse((await request(this.replica.clientPort, history)).text);
    const many = Array.from({ length: 1001 }, (_, n) => ({ ...subscribe, topic: `${topic}/${n}` }));
    const cases: [string, object[], string[]][] = [
      [
        'requests in order',
        [unsubscribe, subscribe, subscribe, unsubscribe, subscribe],
        ['unsubscribed', 'subscribed', 'already_subscribed', 'unsubscribed', 'subscribed'],
      ],
      [
        'a malformed cursor',
        [{ ...subscribe, cursor: 'a-b' }, subscribe],
        ['bad_cursor', 'subscribed'],
      ],
      ['a cursor of another epoch', [{ ...subscribe, cursor: 'zz9-1' }], ['unknown_cursor']],
      [
        'a cursor past the end',
        [{ ...subscribe, cursor: `${cursor}7` }],
        ['subscribed', 'unknown_cursor'],
      ],
    ];
    for (const [question, messages, expected] of cases)
      await this.#talk('protocol', question, messages, expected);
    await this.#talk(
      'protocol',
      '1,001 topics',
      many,
      ['too_many_topics', ...many.slice(1).map(() => 'subscribed')],
      true,
    );
    await this.#http(
      'protocol',
      'history of another epoch',
      '410 unknown_cursor',
      `${history}&cursor=zz9-1`,
      {},
    );
  }

  async #silence(): Promise<void> {
    const frames: Frame[] = [];
    const socket = openSocket(this.replica.clientPort, [{ type: 'auth', token: TOKEN }], (f) =>
      frames.push(f),
    );
    await eventually(35_000, () => frames.length > 1);
    note(this.run, 'protocol', 'a silent connection', 'authed,ping', frames.map(gist));
    if (frames[0])
      this.#took('a ping after silence', frames[0].at, 25_000 + TRANSIT_MS, frames[1]?.at);
    socket.close();
  }

  async #noToken(): Promise<void> {
    const socket = openSocket(this.replica.clientPort, [], () => {});
    const code = await Promise.race([socket.closed, sleep(10_000 + ANSWER_MS, 'still open')]);
    note(this.run, 'access', 'a connection that never sends a token', 4401, code);
    socket.close();
  }

  async #expiry(): Promise<void> {
    const token = sign({ subscribe: ['*'] }, 4);
    const expiresAt = now() + expiryOf(token) - Date.now();
    const topic = `${this.replica.region}/bulky/0`;
    const port = this.replica.clientPort;
    let lastEventAt = 0;
    const listener = (frame: Frame) => {
      if (frame.type === 'event') lastEventAt = frame.at;
    };
    const streams = [
      openSocket(
        port,
        [
          { type: 'auth', token },
          { type: 'subscribe', topic },
        ],
        listener,
      ),
      openEvents(port, [{ topic }], token, listener),
    ];
    const closes = Promise.all(streams.map((stream) => stream.closed));
    const codes = await Promise.race([closes, sleep(ANSWER_MS, 'still open')]);
    note(this.run, 'access', 'streams whose token expires', '4401,0', codes);
    this.#took('delivery after exp', expiresAt, 1000, Math.max(expiresAt, lastEventAt));
    for (const stream of streams) stream.close();
  }

  #took(task: string, at: number, limitMs: number, until = now()): void {
    this.run.spans.push({ what: 'deadline', task, at, until, limitMs });
  }

  async #http(
    promise: ProbedPromise,
    question: string,
    expected: string,
    path: string,
    options: Options,
  ) {
    const { status, text } = await request(this.replica.clientPort, path, options);
    note(
      this.run,
      promise,
      question,
      expected,
      `${status} ${status ? JSON.parse(text).error : text}`,
    );
  }

  async #talk(
    promise: ProbedPromise,
    question: string,
    messages: object[],
    expected: string[],
    inAnyOrder = false,
  ) {
    const got: string[] = [];
    const listener = (frame: Frame) => frame.type !== 'status' && got.push(gist(frame));
    const headers = { authorization: `Bearer ${TOKEN}` };
    const socket = openSocket(this.replica.clientPort, messages, listener, headers);
    await eventually(ANSWER_MS, () => got.length >= expected.length);
    socket.close();
    if (inAnyOrder) for (const list of [expected, got]) list.sort();
    note(this.run, promise, question, expected, got);
  }
}
