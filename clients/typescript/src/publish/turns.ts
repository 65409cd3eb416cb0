import { now, plus, steadyMs } from '../clock.ts';
import { LanternError } from '../error.ts';
import { isLate, type Pending, type Receipt } from './backlog.ts';
import type { Dispatcher } from './dispatcher.ts';

const TICK_MS = 5;
/** A caller whose timer has not run for this long is taken to have been dropped. */
const GONE_AFTER_MS = 1_000;

/** The calls of one run of the application's code, which are therefore of one request. */
interface Caller {
  /** How many answers it is owed for each topic. */
  readonly owed: Map<string, number>;
  /** Answers that its own code has yet to pass on. */
  readonly due: (() => void)[];
  readonly sending: Set<Line>;
  dispatcher?: Dispatcher;
  timer?: ReturnType<typeof setTimeout>;
  seenAtMs: number;
}

/** One topic's unsettled events, oldest first, and the caller that is sending some of them. */
interface Line {
  readonly events: Map<Pending, Caller>;
  sender?: Caller;
}

/** Whether each `fetch` and timer belongs to a request, and ends with it, as on workerd. */
export const hasRequestScopes = () => 'WebSocketPair' in globalThis;

/**
 * Lets requests share a publisher where none can rely on another's work. Each caller keeps its own
 * timer while it waits. A topic is sent by one caller at a time, with all its waiting events, whoever
 * published them. If that caller is dropped, the next sends them again under the same keys.
 */
export class Turns {
  readonly #newDispatcher: () => Dispatcher;
  readonly #lines = new Map<string, Line>();
  #calling: Caller | undefined;

  constructor(newDispatcher: () => Dispatcher) {
    this.#newDispatcher = newDispatcher;
  }

  add(topic: string, event: Pending): void {
    const line = this.#lines.get(topic) ?? { events: new Map() };
    line.events.set(event, this.#caller());
    this.#lines.set(topic, line);
  }

  /** Waits only for the events that are pending now, as other requests may never stop adding more. */
  async flush(): Promise<void> {
    const lastOf = (topic: string, { events }: Line) =>
      new Promise<void>((resolve) => {
        const last = [...events.keys()].at(-1) as Pending;
        const [{ settle }, answer] = [last, this.inCaller<void>(resolve, topic)];
        last.settle = (outcome) => {
          settle(outcome);
          answer();
        };
      });
    await Promise.all([...this.#lines].map(([topic, line]) => lastOf(topic, line)));
  }

  /** Any request may call the result, once. `answer` then runs in the present one. */
  inCaller<T>(answer: (value: T) => void, topic: string): (value: T) => void {
    const { owed, due } = this.#caller();
    owed.set(topic, (owed.get(topic) ?? 0) + 1);
    return (value) => {
      due.push(() => answer(value));
      const left = Number(owed.get(topic)) - 1;
      if (left > 0) owed.set(topic, left);
      else owed.delete(topic);
    };
  }

  #caller(): Caller {
    if (this.#calling) return this.#calling;
    const caller: Caller = { owed: new Map(), due: [], sending: new Set(), seenAtMs: steadyMs() };
    this.#calling = caller;
    queueMicrotask(() => {
      this.#calling = undefined;
      // A topic that nobody comes back to must not keep its room.
      for (const [topic, line] of this.#lines) this.#isFree(topic, line);
      this.#tick(caller);
    });
    return caller;
  }

  #tick(caller: Caller): void {
    clearTimeout(caller.timer);
    caller.seenAtMs = steadyMs();
    for (const topic of [...caller.owed.keys()]) {
      const line = this.#lines.get(topic);
      if (line && this.#isFree(topic, line)) this.#send(caller, topic, line);
    }
    for (const answer of caller.due.splice(0)) answer();
    if (caller.owed.size === 0 && caller.sending.size === 0) return;
    caller.timer = setTimeout(() => this.#tick(caller), TICK_MS);
  }

  /** First clears away what dropped callers have left, so that it fails no later event. */
  #isFree(topic: string, line: Line): boolean {
    if (line.sender && isGone(line.sender)) this.#relieve(line.sender);
    if (line.sender) return false;
    for (const [event, owner] of line.events) {
      const at = plus(now(), GONE_AFTER_MS);
      if (!isGone(owner) || !isLate(event, at)) return true;
      if (steadyMs() < event.landsByMs) return false;
      const code = event.inDoubt ? 'outcome_unknown' : 'timeout';
      this.#settle(topic, line, event, new LanternError(code, `${topic}: its request has ended`));
    }
    return false;
  }

  /** It may only have been slow, so whatever it has begun may still land. */
  #relieve(caller: Caller): void {
    caller.dispatcher?.stop();
    caller.dispatcher = undefined;
    for (const line of caller.sending) {
      line.sender = undefined;
      for (const event of line.events.keys()) event.inDoubt = event.landsByMs > 0;
    }
    caller.sending.clear();
  }

  #send(caller: Caller, topic: string, line: Line): void {
    caller.dispatcher ??= this.#newDispatcher();
    const { dispatcher } = caller;
    const taken = new Set(line.events.keys());
    line.sender = caller;
    caller.sending.add(line);
    let failure: LanternError | undefined;
    const settled = (event: Pending, outcome: Receipt | LanternError) => {
      if (caller.dispatcher !== dispatcher) return;
      if (outcome instanceof LanternError) failure ??= outcome;
      this.#settle(topic, line, event, outcome);
      taken.delete(event);
      if (taken.size > 0) return;
      if (failure) this.#abort(topic, line, failure);
      line.sender = undefined;
      caller.sending.delete(line);
      clearTimeout(caller.timer);
      caller.timer = setTimeout(() => this.#tick(caller));
    };
    for (const event of taken) {
      const mayLeave = (landsByMs: number) => {
        if (caller.dispatcher !== dispatcher) return false;
        event.landsByMs = Math.max(event.landsByMs, landsByMs);
        return true;
      };
      dispatcher.add(topic, { ...event, mayLeave, settle: (outcome) => settled(event, outcome) });
    }
  }

  /** The events that came behind a failed one fail too, or they would be stored after a hole. */
  #abort(topic: string, line: Line, { code }: LanternError): void {
    const aborted = new LanternError('aborted', `${topic}: an earlier event failed with ${code}`);
    for (const event of line.events.keys()) this.#settle(topic, line, event, aborted);
  }

  #settle(topic: string, line: Line, event: Pending, outcome: Receipt | LanternError): void {
    line.events.delete(event);
    if (line.events.size === 0) this.#lines.delete(topic);
    event.settle(outcome);
  }
}

const isGone = (caller: Caller) => steadyMs() - caller.seenAtMs > GONE_AFTER_MS;
