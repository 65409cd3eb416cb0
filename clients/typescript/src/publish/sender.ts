import type { Addresses } from '../addresses.ts';
import { now, steadyMs } from '../clock.ts';
import type { LanternError } from '../error.ts';
import { limitsOf, type Token, Tokens } from '../tokens.ts';
import {
  ADDRESS_ERRORS,
  arrivesWithinMs,
  type Failure,
  PASSING_ERRORS,
  type Pending,
  type Reply,
  TIMEOUT,
} from './backlog.ts';
import { requestBody } from './body.ts';
import { leavesDoubt } from './doubt.ts';
import { neverFits } from './pace.ts';
import { Route } from './route.ts';
import { HeldSeal } from './seal.ts';
import { ArrivalWindows, ASKS_THE_TIME, landsWithinMs } from './window.ts';

/** Far more than a cluster has. Misspelt topics could name any number. */
const MAX_HOMES = 1_000;
/** After this, a balancer's other servers are met by ordinary retries. */
const MEET_SERVERS_MS = 2_000;
/** A larger body is not used to ask for the time. */
const SMALL_BODY_BYTES = 4_000;
const SURVEY_MS = 5_000;
/** A balancer that picks at random repeats a server long before it has shown them all. */
const SURVEY_REPEATS = 3;
const NEVER_CONNECTED = new Set(['ECONNREFUSED', 'ENOTFOUND', 'EAI_AGAIN']);
/** A replica refuses with no others. A proxy's 408, say, may come after it passed the request on. */
const REFUSALS = new Set([400, 401, 403, 404, 405, 413, 429]);
const PROXY_ERRORS: Record<number, string> = { 413: 'too_large', 429: 'overloaded' };

/** Makes one attempt at a request, and puts whatever happens in the replica's own terms. */
export class Sender {
  readonly #addressesOf: (home: string) => Addresses;
  readonly #token: Token | undefined;
  readonly #tokens: Tokens;
  readonly #windows: ArrivalWindows;
  readonly #routes: Map<string, Route>;

  constructor(
    addressesOf: (home: string) => Addresses,
    token: Token | undefined,
    windows = new ArrivalWindows(),
    routes = new Map<string, Route>(),
  ) {
    this.#addressesOf = addressesOf;
    this.#token = token;
    this.#tokens = new Tokens(token);
    this.#windows = windows;
    this.#routes = routes;
  }

  /** Shares all that this one knows of the replicas, but waits for no token that it is fetching. */
  withOwnTokens(): Sender {
    return new Sender(this.#addressesOf, this.#token, this.#windows, this.#routes);
  }

  /** Each home has its own, so that one that is down drives no other off a good replica. */
  routeTo(home: string): Route {
    if (this.#routes.size > MAX_HOMES) this.#routes.clear();
    const route = this.#routes.get(home) ?? new Route(this.#addressesOf(home), new HeldSeal(home));
    this.#routes.set(home, route);
    if (typeof this.#token === 'string') route.limits = limitsOf(this.#token);
    return route;
  }

  /** Never rejects. */
  async send(route: Route, events: readonly Pending[]): Promise<Reply> {
    const standing = route.standingRefusal(steadyMs());
    if (standing) return standing;
    const url = route.addresses.current;
    const costMs = route.costMs(events);
    const isPaced = !neverFits(costMs) && !this.#windows.hasMetSeveral(url);
    const waitMs = isPaced ? route.pace.waitMs(costMs, steadyMs()) : 0;
    if (waitMs > 0) await new Promise((resolve) => setTimeout(resolve, waitMs));
    let reply = await this.#post(route, url, events);
    if (
      'error' in reply.results &&
      reply.results.error === 'unauthorized' &&
      this.#tokens.renewable
    ) {
      this.#tokens.refused();
      reply = await this.#post(route, url, events);
    }
    if ('error' in reply.results && reply.results.limit === 'token') {
      // The refusal of a request that alone is over the limit says nothing about other topics.
      if (neverFits(route.costMs(events))) {
        return { ...reply, results: Array(events.length).fill(reply.results) };
      }
      route.pace.refused(steadyMs());
    }
    if ('error' in reply.results && reply.results.error === 'overloaded' && reply.retryAfterMs) {
      route.pause(reply.results, reply.retryAfterMs, steadyMs());
    }
    const results = 'error' in reply.results ? [reply.results] : reply.results;
    if (results.some((result) => 'error' in result && movesOn(result))) {
      route.addresses.failed(url);
    }
    return reply;
  }

  /** Sends again at once if the window is refused, and for each new server that this meets. */
  async #post(route: Route, url: string, events: readonly Pending[]): Promise<Reply> {
    const headers: Record<string, string> = { 'content-type': 'application/json' };
    try {
      const token = await this.#tokens.get();
      route.limits = token ? limitsOf(token) : {};
      if (token) headers.authorization = `Bearer ${token}`;
    } catch (error) {
      return { results: { error: 'no_token', message: (error as LanternError).message } };
    }
    const body = requestBody(events);
    const untilMs = steadyMs() + MEET_SERVERS_MS;
    let lastLandsByMs: number | undefined;
    const endWith = (reply: Reply) => {
      if (lastLandsByMs !== undefined) noteDoubts(events, reply, lastLandsByMs);
      return reply;
    };
    for (let isFirst = true; ; isFirst = false) {
      const timeoutMs = route.timeoutMs(body.length);
      const at = now();
      const windowMs = Math.min(timeoutMs, ...events.map((event) => arrivesWithinMs(event, at)));
      if (windowMs <= 0) return endWith({ results: TIMEOUT });
      const window = this.#windows.header(url, windowMs);
      const landsByMs = steadyMs() + landsWithinMs(windowMs);
      if (events.some((event) => event.mayLeave?.(landsByMs) === false)) {
        const message = 'another request has taken it over';
        return endWith({ results: { error: 'timeout', message } });
      }
      lastLandsByMs = Math.max(lastLandsByMs ?? 0, landsByMs);
      const request = { headers: { ...headers, 'lantern-window': window }, body };
      const reply = await this.#exchange(route, url, request, events.length, timeoutMs);
      const { results } = reply;
      if (!tellsTime(results)) return endWith(reply);
      this.#windows.correct(url, results.clock, results.clock_ms);
      if (results.error === 'bad_request' && body.length > SMALL_BODY_BYTES) {
        await this.#survey(route, url, headers);
      }
      const goesOn = isFirst || (results.error === 'bad_request' && steadyMs() < untilMs);
      if (!goesOn) return endWith({ results: { error: 'not_ready', message: results.message } });
    }
  }

  /** Meets an address's other servers, by requests that hold no event. */
  async #survey(route: Route, url: string, headers: Record<string, string>): Promise<void> {
    const untilMs = steadyMs() + SURVEY_MS;
    const body = new TextEncoder().encode('[]');
    const request = { headers: { ...headers, 'lantern-window': ASKS_THE_TIME }, body };
    for (let repeats = 0; repeats < SURVEY_REPEATS && steadyMs() < untilMs; ) {
      const { results } = await this.#exchange(route, url, request, 0, SURVEY_MS);
      if (!tellsTime(results)) return;
      repeats = this.#windows.knows(url, results.clock) ? repeats + 1 : 0;
      this.#windows.correct(url, results.clock, results.clock_ms);
    }
  }

  async #exchange(
    route: Route,
    url: string,
    { headers, body }: { headers: Record<string, string>; body: Uint8Array<ArrayBuffer> },
    count: number,
    timeoutMs: number,
  ): Promise<Reply> {
    const bytes = body.length;
    const startMs = steadyMs();
    const seal = route.seal.toShow(startMs);
    const request = new AbortController();
    const timer = setTimeout(() => request.abort('it took too long'), timeoutMs);
    try {
      const response = await fetch(url, {
        method: 'POST',
        headers: seal ? { ...headers, 'lantern-seal': seal } : headers,
        body,
        signal: request.signal,
      });
      route.answered(bytes, steadyMs() - startMs);
      if (seal) route.seal.answered(seal, response.headers.get('lantern-seal'), steadyMs());
      const retryAfterMs = waitMsOf(response.headers.get('retry-after') ?? '');
      return { results: read(response.status, await response.text(), count), retryAfterMs };
    } catch (error) {
      if (request.signal.aborted) route.timedOut(bytes);
      const code = (error as { cause?: { code?: string } }).cause?.code ?? '';
      const message = `${url} did not answer: ${code || error}`;
      return {
        results: { error: NEVER_CONNECTED.has(code) ? 'unreachable' : 'outcome_unknown', message },
      };
    } finally {
      clearTimeout(timer);
    }
  }
}

/** Each process counts a token's limit for itself, so moving on would multiply the limit. */
const movesOn = ({ error, limit }: Failure) =>
  limit !== 'token' && (PASSING_ERRORS.has(error) || ADDRESS_ERRORS.has(error));

function noteDoubts(events: readonly Pending[], { results }: Reply, landsByMs: number): void {
  events.forEach((event, index) => {
    const result = 'error' in results ? results : results[index];
    if (result && 'error' in result && leavesDoubt(result, result === results)) {
      event.inDoubt = true;
      event.landsByMs = Math.max(event.landsByMs, landsByMs);
    }
  });
}

const tellsTime = (
  results: Reply['results'],
): results is Failure & { clock: string; clock_ms: number } =>
  'error' in results &&
  Number.isSafeInteger(results.clock_ms) &&
  /^\w{1,20}$/.test(results.clock ?? '');

/** A replica gives seconds, and a proxy may give a date. */
function waitMsOf(retryAfter: string): number | undefined {
  const ms = /^\d+$/.test(retryAfter)
    ? Number(retryAfter) * 1000
    : Date.parse(retryAfter) - Date.now();
  return ms > 0 ? ms : undefined;
}

/** Only a well-formed answer is believed. Anything else, such as a proxy's 502, proves nothing. */
function read(status: number, text: string, count: number): Reply['results'] {
  try {
    const body = JSON.parse(text);
    if (status === 200 || status === 424) {
      if (Array.isArray(body) && body.length === count && body.every(isResult)) return body;
    } else if (isFailure(body) && (REFUSALS.has(status) || PASSING_ERRORS.has(body.error)))
      return body;
  } catch {
    // Not JSON, so not from a replica.
  }
  const message = `the answer was ${status}: ${text.slice(0, 200)}`;
  return { error: PROXY_ERRORS[status] ?? 'outcome_unknown', message };
}

const isFailure = (value: Partial<Failure> | null): value is Failure =>
  typeof value?.error === 'string';
const isResult = (value: { seq?: unknown; error?: string } | null) =>
  typeof value?.seq === 'number' || isFailure(value);
