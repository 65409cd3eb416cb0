import { ageMs, type Moment, steadyMs } from '../clock.ts';
import type { ErrorFrame, Frame, Request } from '../frames.ts';
import { CLOSE_UNAUTHORIZED, NO_TOPIC, type Socket } from '../socket.ts';
import { Carrier } from './carrier.ts';
import { bearer } from './event-stream.ts';
import { grouped, queryOf, Reading, TOPICS_PER_STREAM } from './reading.ts';
import { StreamSeals } from './seals.ts';

const CLOSE_ABNORMAL = 1006;
const TOPIC_ERRORS = new Set(['forbidden', 'wrong_region', 'unknown_home']);
const MUTE =
  'WebSockets are blocked, and an event stream stays silent. A proxy may be buffering it, or ' +
  'this browser may have used its six HTTP/1.1 connections to the host';

/** A closed stream counts against the token's limit on topics until its proxy passes that on. */
const LINGER_MS = 10_000;
/** A browser has few connections, so new topics wait while this many streams are yet to be merged. */
const MAX_SPARE_STREAMS = 2;

interface Owner {
  /** The page has promptly handled all that was sent before this, on every stream. */
  proven(sentAt: Moment): void;
  /** False while a WebSocket may yet open. */
  isSurelyBlocked(): boolean;
}

/**
 * Speaks the WebSocket's protocol over event streams, so that the rest of the client is the same on
 * both. A stream takes no requests, so a request is met by opening the streams that it concerns again,
 * from their cursors. No other stream is touched, and none while it is busy.
 */
export class StreamSocket implements Socket {
  readonly #base: string;
  readonly #owner: Owner;
  readonly #listeners = new Map<string, (event: never) => void>();
  readonly #greeting = new AbortController();
  readonly #readings = new Map<string, Reading>();
  readonly #carriers = new Set<Carrier>();
  readonly #seals = new StreamSeals();
  readonly #requests: Request[] = [];
  readonly #ticks = setInterval(() => this.#tick(), 1_000);
  #token: string | undefined;
  #heartbeatS = 0;
  /** Since when topics that were being served have been refused for the token's limit. */
  #crowdedSinceMs = Number.NEGATIVE_INFINITY;
  /** No stream is opened before the next tick. */
  #isResting = false;
  #owesRoundTrip = false;
  #join: 'none' | 'waiting' | 'explained' = 'none';

  /** `base` ends in `/v1/`. */
  constructor(base: string, token: string | undefined, owner: Owner) {
    this.#base = base;
    this.#token = token;
    this.#owner = owner;
    this.#greet().catch((error) => this.#end(CLOSE_ABNORMAL, `${error}`));
  }

  addEventListener(type: string, listener: (event: never) => void): void {
    this.#listeners.set(type, listener);
  }

  send(text: string): void {
    if (this.#requests.push(JSON.parse(text)) > 1) return;
    queueMicrotask(() => {
      for (const request of this.#requests.splice(0)) this.#take(request);
      this.#arrange();
    });
  }

  close(): void {
    this.#listeners.clear();
    this.#greeting.abort();
    clearInterval(this.#ticks);
    for (const carrier of this.#carriers) this.#drop(carrier);
  }

  async #greet(): Promise<void> {
    const { signal } = this.#greeting;
    const response = await fetch(`${this.#base}homes`, { headers: bearer(this.#token), signal });
    const { homes, message } = await response.json();
    if (homes) this.#emit('open', {});
    else this.#end(response.status === 401 ? CLOSE_UNAUTHORIZED : CLOSE_ABNORMAL, message);
  }

  #tick(): void {
    this.#isResting = false;
    this.#arrange();
    // Silence means nothing with no stream open. One that awaits a large frame times that itself.
    const carriers = [...this.#carriers];
    if (!carriers[0] || carriers.some((one) => one.awaitsLarge)) this.#say({ type: 'ping' });
    if (this.#join === 'waiting' && this.#owner.isSurelyBlocked()) {
      this.#join = 'explained';
      this.#complain('presence needs WebSockets, which are blocked');
    }
  }

  #take(request: Request): void {
    switch (request.type) {
      case 'subscribe':
      case 'watch':
        this.#forget(request.topic);
        this.#readings.set(request.topic, new Reading(request));
        break;
      case 'unsubscribe':
        if (request.topic === NO_TOPIC) {
          this.#owesRoundTrip = true;
          for (const reading of this.#readings.values()) reading.predatesRoundTrip = true;
          this.#outdateAll();
        } else {
          this.#forget(request.topic);
          this.#say({ type: 'unsubscribed', topic: request.topic });
        }
        break;
      case 'auth':
        if (request.token !== this.#token) this.#outdateAll();
        this.#token = request.token;
        this.#say({ type: 'authed' });
        break;
      case 'heartbeat':
        this.#heartbeatS = request.seconds;
        this.#seals.hold(request.seal ?? '');
        this.#outdateAll();
        break;
      default:
        if (this.#join === 'none') this.#join = 'waiting';
    }
  }

  #outdateAll(): void {
    for (const carrier of this.#carriers) carrier.isStale = true;
  }

  #forget(topic: string): void {
    const reading = this.#readings.get(topic);
    if (!reading) return;
    this.#readings.delete(topic);
    for (const carrier of this.#carriers) {
      if (carrier.readings.delete(reading)) carrier.isStale = true;
      if (carrier.readings.size === 0) this.#drop(carrier);
    }
    if (reading.status && reading.status.state !== 'live') this.#tellIfLive(reading.status.home);
  }

  /** Brings the streams as close to what is wanted as it can without closing a busy one. */
  #arrange(): void {
    if (this.#greeting.signal.aborted || this.#isResting) return;
    const idle = [...this.#carriers].filter((one) => !one.isBusy);
    for (const carrier of idle) if (carrier.isStale) this.#drop(carrier);
    const proven = this.#uncarried().filter((one) => one.isProven);
    const small = idle.filter((one) => !one.isStale && one.readings.size < TOPICS_PER_STREAM);
    let groups = grouped(proven);
    const merged = grouped([...small.flatMap((one) => [...one.readings]), ...proven]);
    if (merged.length < small.length + groups.length) {
      for (const carrier of small) this.#drop(carrier);
      groups = merged;
    }
    for (const readings of groups) this.#open(readings);
    this.#startTrial();
    this.#answerRoundTrip();
  }

  #startTrial(): void {
    // A new topic could take the place that one which was being served has left for a moment.
    const isResuming = this.#isResuming();
    if (!isResuming) this.#crowdedSinceMs = Number.NEGATIVE_INFINITY;
    else for (const carrier of this.#carriers) if (carrier.isAllNew) this.#drop(carrier);
    const unproven = this.#uncarried().filter((one) => one.isAnswered || !isResuming);
    const [first] = unproven;
    if (!first || [...this.#carriers].some((one) => one.isTrial)) return;
    const needed = grouped([...this.#readings.values()].filter((one) => one.isProven)).length;
    const busy = [...this.#carriers].filter((one) => one.isBusy).length;
    if (Math.min(busy, this.#carriers.size - needed) >= MAX_SPARE_STREAMS) return;
    const alike = first.isSuspect
      ? [first]
      : unproven.filter((one) => !one.isSuspect && one.start === first.start);
    this.#open(grouped(alike)[0] as Reading[]);
  }

  /** Whether a topic that was being served has yet to be accepted on a new stream. */
  #isResuming(): boolean {
    const carried = [...this.#carriers].flatMap((one) => [...one.readings]);
    return [...this.#uncarried(), ...carried.filter((one) => !one.isAccepted)].some(
      (one) => one.isAnswered,
    );
  }

  #uncarried(): Reading[] {
    const carried = new Set([...this.#carriers].flatMap((one) => [...one.readings]));
    return [...this.#readings.values()].filter((one) => !carried.has(one));
  }

  #open(readings: Reading[]): void {
    const { query, tryTake } = this.#seals.show(
      `${queryOf(readings)}&heartbeat=${this.#heartbeatS}&clock=1&movable=1`,
      readings,
    );
    const carrier: Carrier = new Carrier(`${this.#base}events?${query}`, this.#token, readings, {
      frame: (frame, text) => {
        if (frame.type !== 'seal') this.#receive(carrier, frame, text);
        else if (tryTake(frame.home, frame.seal)) this.#say(frame);
        else this.#say({ type: 'ping' });
      },
      ended: (reason, isMute) => {
        if (isMute) this.#complain(MUTE);
        if (!carrier.wasRefused) return this.#end(CLOSE_ABNORMAL, reason);
        this.#drop(carrier);
        this.#arrange();
      },
    });
    this.#carriers.add(carrier);
  }

  #drop(carrier: Carrier): void {
    carrier.close();
    this.#carriers.delete(carrier);
  }

  #receive(carrier: Carrier, frame: Frame, text: string): void {
    let mayBeIdle = carrier.awaitsLarge;
    carrier.awaitsLarge = frame.type === 'ping' && Boolean(frame.next_bytes);
    if (frame.type === 'error') {
      this.#refused(carrier, frame);
      mayBeIdle = true;
    } else if (frame.type === 'ping') {
      if (frame.at_ms !== undefined) carrier.pinged(frame.at_ms);
      this.#say({ ...frame, at_ms: undefined });
      this.#prove();
    } else if (frame.type === 'status') {
      for (const reading of carrier.readings) if (reading.isOf(frame.home)) reading.status = frame;
      if (frame.state === 'live') this.#tellIfLive(frame.home, frame);
      else if ([...carrier.readings].some((one) => one.status === frame)) this.#say(frame);
    } else if ('topic' in frame) {
      const reading = this.#readings.get(frame.topic);
      if (reading && carrier.readings.has(reading)) {
        const wasCaughtUp = reading.isCaughtUp;
        const { isProven: wasProven, isAccepted: wasAccepted } = reading;
        if (reading.note(frame)) this.#emit('message', { data: text });
        mayBeIdle ||= (!wasCaughtUp && !carrier.isBusy) || (!wasProven && !carrier.isTrial);
        mayBeIdle ||= !wasAccepted && [...carrier.readings].every((one) => one.isAccepted);
      }
    }
    if (mayBeIdle) this.#arrange();
  }

  /** Streams may reach different replicas, so a home is `live` only if it is on all of them. */
  #tellIfLive(home: string, latest?: Frame): void {
    const statuses = [...this.#readings.values()].flatMap(({ status }) =>
      status?.home === home ? status : [],
    );
    if (statuses[0] && statuses.every(({ state }) => state === 'live'))
      this.#say(latest ?? statuses[0]);
  }

  #prove(): void {
    if (this.#uncarried().some((one) => one.isAnswered)) return;
    let oldest: Moment | undefined;
    for (const { readings, provenAt } of this.#carriers) {
      if (![...readings].some((one) => one.isAnswered)) continue;
      if (!provenAt) return;
      if (!oldest || ageMs(provenAt) > ageMs(oldest)) oldest = provenAt;
    }
    if (oldest) this.#owner.proven(oldest);
  }

  /** A refusal may end its stream, and may not say which topic it is about. */
  #refused(carrier: Carrier, frame: ErrorFrame): void {
    const readings = [...carrier.readings];
    const culprit = readings.find(({ request }) =>
      frame.topic === undefined
        ? readings.length === 1 && !carrier.isStale
        : request.topic === frame.topic,
    );
    if (carrier.token !== this.#token) this.#drop(carrier);
    else if (frame.error === 'unauthorized') this.#end(CLOSE_UNAUTHORIZED, frame.message);
    else if (frame.limit && readings.every((one) => one.isAnswered) && this.#mayCrowdItself()) {
      this.#drop(carrier);
      this.#isResting = true;
      this.#say({ type: 'ping' });
    } else if (culprit || frame.topic !== undefined) {
      carrier.wasRefused = true;
      if (!culprit) return;
      this.#forget(culprit.request.topic);
      this.#say({ ...frame, topic: culprit.request.topic });
    } else if (carrier.isTrial || TOPIC_ERRORS.has(frame.error)) {
      this.#drop(carrier);
      for (const one of readings) Object.assign(one, { isProven: false, isSuspect: true });
    } else this.#end(CLOSE_ABNORMAL, frame.message); // Each topic would pass its trial, for ever.
  }

  /** Each spell of patience is followed by one in which such refusals are believed. */
  #mayCrowdItself(): boolean {
    if (steadyMs() - this.#crowdedSinceMs >= 1.5 * LINGER_MS) this.#crowdedSinceMs = steadyMs();
    return steadyMs() - this.#crowdedSinceMs < LINGER_MS;
  }

  /** The streams began after the request, so their heads cover all that was sent before it. */
  #answerRoundTrip(): void {
    if (!this.#owesRoundTrip) return;
    const isBehind = (one: Reading) => one.isAnswered && (one.predatesRoundTrip || !one.isCaughtUp);
    if ([...this.#readings.values()].some(isBehind)) return;
    this.#owesRoundTrip = false;
    this.#say({ type: 'unsubscribed', topic: NO_TOPIC });
  }

  #complain(message: string): void {
    this.#say({ type: 'error', error: 'unreachable', message: `${this.#base}: ${message}` });
  }

  #say(frame: Frame): void {
    this.#emit('message', { data: JSON.stringify(frame) });
  }

  #end(code: number, reason: string): void {
    this.#emit('close', { code, reason });
    this.close();
  }

  #emit(type: string, event: object): void {
    this.#listeners.get(type)?.(event as never);
  }
}
