import type { TestContext } from 'node:test';

export interface Draft {
  topic: string;
  data: unknown;
  key: string;
  seq?: number;
}

export interface Call {
  url: string;
  atMs: number;
  token: string | undefined;
  window: string | undefined;
  body: string;
  signal: AbortSignal;
  drafts: Draft[];
}

export const failure = (status: number, error: string, headers = {}) =>
  Response.json({ error, message: error }, { status, headers });

/** The server's rules for keys, `seq`, arrays and windows. */
export class HomeRules {
  readonly #logs = new Map<string, Draft[]>();
  /** The name of the clock of the server that is reached. */
  clock = 'one';
  clockAheadMs = 0;

  stored(topic: string): unknown[] {
    return (this.#logs.get(topic) ?? []).map(({ data }) => data);
  }

  /** `veto` refuses a topic's events with the code that it returns. */
  store(
    { drafts, window }: Pick<Call, 'drafts' | 'window'>,
    veto?: (topic: string) => string | undefined,
  ): Response {
    const clock_ms = Date.now() + this.clockAheadMs;
    const { clock } = this;
    const times = new RegExp(`(?:^|,)${clock}:(\\d+)-(\\d+)(?:,|$)`).exec(`${window}`);
    if (!times || clock_ms < Number(times[1]) || clock_ms > Number(times[2])) {
      const [status, error] = times ? [503, 'not_ready'] : [400, 'bad_request'];
      return Response.json({ error, message: '', clock, clock_ms }, { status });
    }
    if (drafts.some(({ data }) => data === 'malformed')) return failure(400, 'bad_request');
    const results = new Map<Draft, object>();
    for (const topic of new Set(drafts.map((draft) => draft.topic))) {
      const before = this.#logs.get(topic) ?? [];
      const log = [...before];
      const own = drafts.filter((draft) => draft.topic === topic);
      let error = veto?.(topic);
      for (const draft of own) {
        const known = log.findIndex(({ key }) => key === draft.key) + 1;
        const seq = known || log.push(draft);
        if (!known && (draft.seq ?? seq) !== seq) error ??= 'wrong_seq';
        results.set(draft, { topic, seq, cursor: `e-${seq}`, duplicate: known > 0 });
      }
      if (!error) this.#logs.set(topic, log);
      else
        for (const draft of own) results.set(draft, { error, message: error, head: before.length });
    }
    const body = drafts.map((draft) => results.get(draft) as object);
    return Response.json(body, { status: body.some((result) => 'error' in result) ? 424 : 200 });
  }
}

/** Stands in for `fetch`. */
export class FakeHome extends HomeRules {
  readonly calls: Call[] = [];
  /** A request for the time is then answered at once, and is not among the calls. */
  tellsTimeAside = true;
  /** Replace it to fail a request, before or after `store`. */
  answer: (call: Call) => Response | Promise<Response> = (call) => this.store(call);

  constructor(t: TestContext) {
    super();
    t.mock.method(globalThis, 'fetch', async (url: string, init: RequestInit) => {
      const body = new TextDecoder().decode(init.body as Uint8Array);
      const signal = init.signal as AbortSignal;
      const headers = init.headers as Record<string, string>;
      const { authorization: token, 'lantern-window': window } = headers;
      const call = { url, atMs: Date.now(), token, window, body, signal, drafts: JSON.parse(body) };
      if (window === '0-0' && this.tellsTimeAside) return this.store(call);
      this.calls.push(call);
      return this.answer(call);
    });
  }
}
