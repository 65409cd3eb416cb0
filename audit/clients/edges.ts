import WebSocket from 'ws';
import { type Frame, note, type ProbedPromise, type Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import { ADMIN_TOKEN } from '../world/command.ts';
import type { Replica } from '../world/replica.ts';
import { type Options, request } from './http.ts';
import { gist } from './probes.ts';
import { openEvents, openSocket } from './streams.ts';
import { sign, TOKEN } from './tokens.ts';
import { transportTo } from './transport.ts';

const KIB = 1024;
const ANSWER_MS = 15_000;
const METRICS = ['connections', 'publishes_total', 'resets_total', 'lag_seconds'];

/** Questions on either side of each documented limit. What they store is in topics of their own. */
export class Edges {
  readonly #topic: string;

  constructor(
    private readonly run: Run,
    private readonly replica: Replica,
  ) {
    this.#topic = `${replica.region}/edge/a`;
  }

  async askAll(): Promise<void> {
    await this.#publishes();
    await this.#pages();
    await this.#patterns();
    await this.#streams();
    await this.#messages();
    await this.#admin();
  }

  async #publishes(): Promise<void> {
    const topic = this.#topic;
    const good = { topic, data: null };
    const ofBytes = (count: number) => ({ topic: `${topic}/large`, data: 'x'.repeat(count - 2) });
    const leap = { topic: `${topic}/leap`, reset: true };
    const cases: [string, unknown, string][] = [
      ['data of 256 KiB', ofBytes(256 * KIB), '200'],
      ['data of one byte more', ofBytes(256 * KIB + 1), '413 too_large'],
      ['500 levels', { topic, data: JSON.parse('['.repeat(500) + ']'.repeat(500)) }, '200'],
      ['a topic of 255 bytes', { ...good, topic: topic.padEnd(255, 'x') }, '200'],
      [
        '255 characters that are 256 bytes',
        { ...good, topic: `${topic}é`.padEnd(255, 'x') },
        '400 bad_topic',
      ],
      ['a key of 128 bytes', { ...good, key: 'k'.repeat(128) }, '200'],
      ['a key of 129 bytes', { ...good, key: 'k'.repeat(129) }, '400 bad_request'],
      ['an empty key', { ...good, key: '' }, '400 bad_request'],
      ['an unknown field', { ...good, keys: 'k' }, '400 bad_request'],
      ['a null key and seq', { topic: `${topic}/null`, data: 1, key: null, seq: null }, '200'],
      ['a reset with data', { ...leap, data: 1 }, '400 bad_request'],
      ['a reset past 2^48', { ...leap, seq: 2 ** 48 + 1 }, '400 bad_request'],
      ['a reset to 2^48', { ...leap, seq: 2 ** 48 }, '200'],
      ['a reset to the same number', { ...leap, seq: 2 ** 48 }, '409 wrong_seq'],
      ['1,000 events', Array(1000).fill(good), '200'],
      ['1,001 events', Array(1001).fill(good), '413 too_large'],
      [
        'a key and a stale seq, where the key wins',
        { ...good, key: 'k'.repeat(128), seq: 1 },
        '200',
      ],
    ];
    for (const [question, body, expected] of cases) {
      await this.#http('input', question, expected, '/v1/publish', { body: JSON.stringify(body) });
    }
    const headers = { 'content-length': `${4096 * KIB + 1}`, connection: 'close' };
    await this.#http('input', 'the start of a body over 4 MiB', '413 too_large', '/v1/publish', {
      body: '[',
      headers,
    });
    await this.#http('input', 'an unknown path', '404 not_found', '/v1/nothing');
    await this.#http('input', 'a publish by GET', '405 method_not_allowed', '/v1/publish');
  }

  async #pages(): Promise<void> {
    const page = async (query: string) => {
      const path = `/v1/history?topic=${this.#topic}&cursor=0${query}`;
      return JSON.parse((await request(this.replica.clientPort, path)).text);
    };
    await eventually(ANSWER_MS, async () => (await page('')).head === 1002);
    note(
      this.run,
      'input',
      'the head after the publishes that were taken',
      1002,
      (await page('')).head,
    );
    note(
      this.run,
      'protocol',
      'the events in a page with no limit',
      100,
      (await page('')).events?.length,
    );
    const isLonger = (await page('&limit=1001')).events?.length > 1000;
    note(this.run, 'protocol', 'a page has over 1,000 events', false, isLonger);
  }

  async #patterns(): Promise<void> {
    const topic = this.#topic;
    const token = sign({ publish: [`${topic}/*`] }, 600);
    const cases: [string[], string][] = [
      [[`${topic}/b/c/d`], '200'],
      [[`${topic}b/c`], '403 forbidden'],
      [[`${topic}/b`, topic], '403 forbidden'],
    ];
    for (const [topics, expected] of cases) {
      const body = JSON.stringify(topics.map((name) => ({ topic: name, data: 1 })));
      await this.#http('access', `${topics} under ${topic}/*`, expected, '/v1/publish', {
        body,
        token,
      });
    }
    const history = `/v1/history?topic=${topic}/b`;
    await this.#http('access', 'history with a token to publish', '403 forbidden', history, {
      token,
    });
    const { head } = JSON.parse((await request(this.replica.clientPort, history)).text);
    note(this.run, 'access', 'the head after an array with a forbidden event', 0, head);

    const origin = 'https://boards.example';
    const asking = {
      'access-control-request-method': 'POST',
      'access-control-request-headers': 'authorization',
    };
    const { status, headers } = await request(this.replica.clientPort, '/v1/publish', {
      method: 'OPTIONS',
      token: '',
      headers: { origin, ...asking },
    });
    const isAllowed =
      status >= 200 &&
      status < 300 &&
      ['*', origin].includes(`${headers['access-control-allow-origin']}`) &&
      /authorization/i.test(`${headers['access-control-allow-headers']}`);
    note(this.run, 'access', 'a preflight lets any page send a token', true, isAllowed);
  }

  async #streams(): Promise<void> {
    for (const [count, expected] of [
      [32, 'subscribed'],
      [33, 'too_many_topics'],
    ] as const) {
      const asks = Array.from({ length: count }, (_, n) => ({ topic: `${this.#topic}/${n}` }));
      const frames: Frame[] = [];
      const stream = openEvents(this.replica.clientPort, asks, TOKEN, (f) => frames.push(f));
      await eventually(ANSWER_MS, () => frames.length > 0);
      note(
        this.run,
        'protocol',
        `an event stream of ${count} topics`,
        expected,
        frames[0] && gist(frames[0]),
      );
      stream.close();
    }

    const topic = `${this.replica.region}/bulky/0`;
    const types: string[] = [];
    const messages = [
      { type: 'auth', token: TOKEN },
      { type: 'subscribe', topic },
    ];
    const socket = openSocket(this.replica.clientPort, messages, ({ type }) => types.push(type));
    await eventually(ANSWER_MS, () => types.includes('event'));
    socket.send({ type: 'unsubscribe', topic });
    await eventually(ANSWER_MS, () => types.includes('unsubscribed'));
    await sleep(1000);
    note(this.run, 'protocol', 'the last frame of a busy topic', 'unsubscribed', types.at(-1));
    socket.close();
  }

  async #messages(): Promise<void> {
    const cases: [string, Buffer, boolean, number][] = [
      ['a message over 32 KiB', Buffer.alloc(32 * KIB + 1, ' '), false, 1009],
      ['a binary message', Buffer.from('{}'), true, 1003],
      ['a message of invalid UTF-8', Buffer.of(0x22, 0xff, 0x22), false, 1007],
    ];
    const port = this.replica.clientPort;
    const { scheme, trust } = transportTo(port);
    const ways = cases.flatMap((one) =>
      [false, { threshold: 0 }].map((way) => [way, ...one] as const),
    );
    for (const [perMessageDeflate, question, bytes, binary, expected] of ways) {
      const headers = { authorization: `Bearer ${TOKEN}` };
      const socket = new WebSocket(`${scheme}://127.0.0.1:${port}/v1/ws`, {
        headers,
        perMessageDeflate,
        ...trust,
      });
      socket.on('open', () => socket.send(bytes, { binary })).on('error', () => socket.terminate());
      const closed = new Promise((resolve) => socket.on('close', resolve));
      note(
        this.run,
        'input',
        perMessageDeflate ? `${question}, deflated` : question,
        expected,
        await Promise.race([closed, sleep(ANSWER_MS, 'still open')]),
      );
      socket.terminate();
    }
  }

  async #admin(): Promise<void> {
    const { adminPort, id } = this.replica;
    note(
      this.run,
      'operation',
      '/healthz',
      200,
      (await request(adminPort, '/healthz', { token: '' })).status,
    );
    const { text } = await request(adminPort, '/metrics', { token: '' });
    const missing = METRICS.filter((name) => !text.includes(`lantern_${name}`));
    note(this.run, 'operation', 'the metrics that are missing', '', missing);
    const state = JSON.parse((await request(adminPort, '/v1/state', { token: ADMIN_TOKEN })).text);
    const fields = [state.replica, Array.isArray(state.leads), Array.isArray(state.feeds)];
    note(this.run, 'operation', "/v1/state's replica, leads and feeds", [id, true, true], fields);
  }

  async #http(
    promise: ProbedPromise,
    question: string,
    expected: string,
    path: string,
    options: Options = {},
  ): Promise<void> {
    const { status, text } = await request(this.replica.clientPort, path, options);
    const got = status === 200 ? '200' : `${status} ${status ? JSON.parse(text).error : text}`;
    note(this.run, promise, question, expected, got);
  }
}
