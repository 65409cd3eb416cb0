import type { ErrorFrame, Frame, Request } from '../frames.ts';
import { CLOSE_UNAUTHORIZED, NO_TOPIC, type Socket } from '../socket.ts';
import { bearer, EventStream } from './event-stream.ts';
import { grouped, queryOf, Reading } from './reading.ts';

const CLOSE_ABNORMAL = 1006;
const TOPIC_ERRORS = new Set(['forbidden', 'wrong_region', 'unknown_home']);
const MUTE =
  'WebSockets are blocked, and an event stream stays silent. A proxy may be buffering it, or ' +
  'this browser may have used its six HTTP/1.1 connections to the host';

interface Carrier {
  readonly stream: EventStream;
  readonly readings: readonly Reading[];
  /** The homes that it last said were not `live`. */
  readonly behind: Set<string>;
}

/**
 * Speaks the WebSocket's protocol over event streams, so that the rest of the client is the same on
 * both. A stream takes no requests, so each request is met by opening the streams again from their
 * cursors. One bad topic gets a whole stream refused, so new topics go through a trial stream first.
 */
export class StreamSocket implements Socket {
  readonly #base: string;
  readonly #listeners = new Map<string, (event: never) => void>();
  readonly #greeting = new AbortController();
  readonly #readings = new Map<string, Reading>();
  readonly #requests: Request[] = [];
  readonly #idlePings: ReturnType<typeof setInterval>;
  #token: string | undefined;
  #heartbeatS = 0;
  #carriers: Carrier[] = [];
  #trial: Carrier | undefined;
  #owesRoundTrip = false;
  #hasRefusedJoin = false;

  /** `base` ends in `/v1/`. */
  constructor(base: string, token: string | undefined) {
    this.#base = base;
    this.#token = token;
    // With no stream open, silence means nothing.
    this.#idlePings = setInterval(() => this.#carriers[0] || this.#say({ type: 'ping' }), 1_000);
    this.#greet().catch((error) => this.#end(CLOSE_ABNORMAL, `${error}`));
  }

  addEventListener(type: string, listener: (event: never) => void): void {
    this.#listeners.set(type, listener);
  }

  send(text: string): void {
    if (this.#requests.push(JSON.parse(text)) > 1) return;
    queueMicrotask(() => {
      const changes = this.#requests.splice(0).filter((request) => this.#take(request));
      if (changes.length > 0) this.#reopen();
      this.#startTrial();
    });
  }

  close(): void {
    this.#listeners.clear();
    this.#greeting.abort();
    clearInterval(this.#idlePings);
    for (const carrier of [...this.#carriers, this.#trial]) carrier?.stream.close();
  }

  async #greet(): Promise<void> {
    const { signal } = this.#greeting;
    const response = await fetch(`${this.#base}homes`, { headers: bearer(this.#token), signal });
    const { homes, message } = await response.json();
    if (homes) this.#emit('open', {});
    else this.#end(response.status === 401 ? CLOSE_UNAUTHORIZED : CLOSE_ABNORMAL, message);
  }

  /** Returns whether the request needs the streams to be opened again. */
  #take(request: Request): boolean {
    switch (request.type) {
      case 'subscribe':
      case 'watch':
        this.#readings.set(request.topic, new Reading(request));
        return false;
      case 'unsubscribe':
        this.#readings.delete(request.topic);
        if (request.topic === NO_TOPIC) this.#owesRoundTrip = true;
        else this.#say({ type: 'unsubscribed', topic: request.topic });
        return true;
      case 'auth':
        this.#token = request.token;
        this.#say({ type: 'authed' });
        return true;
      case 'heartbeat':
        this.#heartbeatS = request.seconds;
        return true;
      default:
        if (!this.#hasRefusedJoin) this.#complain('presence needs WebSockets, which are blocked');
        this.#hasRefusedJoin = true;
        return false;
    }
  }

  #reopen(): void {
    for (const { stream } of this.#carriers) stream.close();
    for (const reading of this.#readings.values()) reading.isCaughtUp = false;
    const proven = this.#wanted().filter((one) => one.isProven && !this.#isOnTrial(one));
    this.#carriers = grouped(proven).map((readings) => this.#open(readings));
    this.#answerRoundTrip();
  }

  #startTrial(): void {
    const trial = this.#trial;
    if (trial?.readings.some((one) => !one.isProven && this.#isWanted(one))) return;
    trial?.stream.close();
    const unproven = this.#wanted().filter((one) => !one.isProven);
    const [first] = unproven;
    const alike = unproven.filter(
      (one) => one === first || (!first?.isSuspect && !one.isSuspect && one.start === first?.start),
    );
    const [readings] = grouped(alike);
    this.#trial = readings && this.#open(readings);
    if (trial) this.#reopen();
  }

  #open(readings: Reading[]): Carrier {
    const query = `${queryOf(readings)}&heartbeat=${this.#heartbeatS}&clock=1&movable=1`;
    const stream = new EventStream(`${this.#base}events?${query}`, this.#token, {
      frame: (frame, text) => this.#receive(carrier, frame, text),
      ended: (reason, isMute) => {
        if (isMute) this.#complain(MUTE);
        this.#end(CLOSE_ABNORMAL, reason);
      },
    });
    const carrier: Carrier = { stream, readings, behind: new Set() };
    return carrier;
  }

  #receive(carrier: Carrier, frame: Frame, text: string): void {
    const pass = () => this.#emit('message', { data: text });
    if (frame.type === 'error') this.#refused(carrier, frame);
    else if (frame.type === 'ping') {
      // A ping's time vouches for all that was sent before it, which holds only within its stream.
      const carriesAll = !this.#trial && this.#carriers.length === 1;
      this.#say(carriesAll ? frame : { ...frame, at_ms: undefined });
    } else if (frame.type === 'status') {
      carrier.behind[frame.state === 'live' ? 'delete' : 'add'](frame.home);
      const isBehind = this.#carriers.some(({ behind }) => behind.has(frame.home));
      if (frame.state !== 'live' || !isBehind) pass();
    } else if ('topic' in frame) {
      const reading = this.#readings.get(frame.topic);
      if (!reading || !carrier.readings.includes(reading)) return;
      if (reading.note(frame)) pass();
      if (carrier === this.#trial) this.#startTrial();
      else this.#answerRoundTrip();
    }
  }

  /** A refusal ends its stream, and may not say which topic it is about. */
  #refused(carrier: Carrier, frame: ErrorFrame): void {
    if (frame.error === 'unauthorized') {
      this.#end(CLOSE_UNAUTHORIZED, frame.message);
      return;
    }
    const { readings } = carrier;
    const culprit = readings.find(
      (one) => readings.length === 1 || one.request.topic === frame.topic,
    );
    if (!culprit && carrier !== this.#trial && !TOPIC_ERRORS.has(frame.error)) {
      this.#end(CLOSE_ABNORMAL, frame.message); // Each topic would pass its trial, for ever.
      return;
    }
    if (!culprit)
      for (const one of readings) Object.assign(one, { isProven: false, isSuspect: true });
    else if (this.#isWanted(culprit)) {
      this.#readings.delete(culprit.request.topic);
      this.#say({ ...frame, topic: culprit.request.topic });
    }
    carrier.stream.close();
    if (carrier === this.#trial) this.#trial = undefined;
    this.#reopen();
    this.#startTrial();
  }

  /** The streams began after the request, so their heads cover all that was sent before it. */
  #answerRoundTrip(): void {
    if (!this.#owesRoundTrip) return;
    const isBehind = (one: Reading) => one.isAnswered && (!one.isCaughtUp || this.#isOnTrial(one));
    if (this.#wanted().some(isBehind)) return;
    this.#owesRoundTrip = false;
    this.#say({ type: 'unsubscribed', topic: NO_TOPIC });
  }

  #wanted(): Reading[] {
    return this.#greeting.signal.aborted ? [] : [...this.#readings.values()];
  }

  #isWanted(reading: Reading): boolean {
    return this.#readings.get(reading.request.topic) === reading;
  }

  #isOnTrial(reading: Reading): boolean {
    return this.#trial?.readings.includes(reading) ?? false;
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
