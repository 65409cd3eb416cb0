import { backoffMs } from '../backoff.ts';
import { type Moment, plus } from '../clock.ts';
import { type Details, LanternError, refusalOf } from '../error.ts';
import type { Position } from '../subscription.ts';
import type { Encoded } from './body.ts';
import type { RetryBudget } from './budget.ts';

/** Proof that an event is on the disks of a majority of its home. */
export interface Receipt extends Position {
  /** Its key was already stored, by an earlier publish or an earlier attempt at this one. */
  readonly duplicate: boolean;
}

export interface Failure extends Details {
  readonly error: string;
  readonly message: string;
  /** The name and time of the replica's clock, if the request came outside its window. */
  readonly clock?: string;
  readonly clock_ms?: number;
}

/** One result for each event of a request, or one failure for them all. */
export interface Reply {
  readonly results: readonly (Receipt | Failure)[] | Failure;
  readonly retryAfterMs?: number;
}

/** It is encoded with its key, so that every attempt is the same. */
export interface Pending extends Encoded {
  readonly seq: number | undefined;
  /** It has a `seq`, and is no reset, which could skip to that over later events. */
  readonly hasOnePlace: boolean;
  readonly deadline: Moment;
  /** An attempt may have been stored, so no later refusal can show that it was not. */
  inDoubt: boolean;
  /** Until when such an attempt may still be stored, on the steady clock. */
  landsByMs: number;
  /** Told of each attempt before it leaves. If this returns false, the attempt must not. */
  mayLeave?(landsByMs: number): boolean;
  settle(outcome: Receipt | LanternError): void;
}

interface Queue {
  readonly topic: string;
  readonly waiting: Pending[];
  /** The largest request that it may join. Halving it finds the one event behind a refusal. */
  maxEvents: number;
  failures: number;
  lastFailure?: Failure;
}

/** A request: from each of some topics, its oldest events. */
export type Batch = readonly { readonly queue: Queue; readonly events: Pending[] }[];

/** Topics that must wait before they are tried again. */
export interface Hold {
  readonly queues: readonly Queue[];
  /** How many events their retry takes from the budget. */
  readonly cost: number;
  readonly waitMs: number;
}

/** A topic whose events were given up, while an attempt at them may still be on its way. */
export interface GivenUp {
  readonly queue: Queue;
  readonly failure: Failure;
  readonly untilMs: number;
}

const BATCH_MAX_EVENTS = 1_000;
/** A quarter of what a replica takes, and just inside what a stock nginx does. */
export const BATCH_MAX_BYTES = 1_000_000;
const OVERLOADED_WAIT_MS = 1_000;
/** A key outlasts the deadline by 10 s, and a request may land 6 s after its window. */
const ARRIVES_LATE_MS = 4_000;
const BUDGET_WAIT_MS = 250;
export const TIMEOUT: Failure = { error: 'timeout', message: 'its turn did not come in time' };
/** These may come from too much load, which a retry adds to. */
const STRAIN_ERRORS = new Set(['overloaded', 'outcome_unknown']);
/** These fail all of a request's events. Another address may have other keys, or be elsewhere. */
export const ADDRESS_ERRORS = new Set(['unauthorized', 'wrong_region']);
/** These say nothing against the event, so it is tried again, on another replica. */
export const PASSING_ERRORS = new Set([
  'outcome_unknown',
  'overloaded',
  'home_unreachable',
  'not_ready',
  'unreachable',
  'no_token',
]);

/**
 * The unacknowledged events of one home, with no I/O or clock. Order rests on one rule: a topic is
 * in at most one request at a time, and that request holds its oldest events. One that went
 * unanswered is harmless once its events are stored, and is waited out if they are given up.
 */
export class Backlog {
  readonly #queues = new Map<string, Queue>();
  /** Neither in a request nor waiting to retry one, in the order of their turns. */
  readonly #ready = new Set<Queue>();
  readonly #givenUp: GivenUp[] = [];
  readonly #budget: RetryBudget;

  constructor(budget: RetryBudget) {
    this.#budget = budget;
  }

  get empty(): boolean {
    return this.#queues.size === 0;
  }

  add(topic: string, event: Pending): void {
    const queue = this.#queues.get(topic);
    if (queue) queue.waiting.push(event);
    else {
      const fresh = { topic, waiting: [event], maxEvents: BATCH_MAX_EVENTS, failures: 0 };
      this.#queues.set(topic, fresh);
      this.#ready.add(fresh);
    }
  }

  /** The next request, which is empty if no topic is ready. Its topics stay out until released. */
  take(now: Moment, maxBytes: number, mostEvents = 0): Batch {
    const batch = [];
    let maxEvents = mostEvents >= 1 ? mostEvents : BATCH_MAX_EVENTS;
    let count = 0;
    let bytes = 0;
    for (const queue of this.#ready) {
      if (this.#expire(queue, now, 0)) continue;
      maxEvents = Math.min(maxEvents, queue.maxEvents);
      let taken = 0;
      for (const event of queue.waiting) {
        if (count >= maxEvents || (count > 0 && bytes + event.bytes > maxBytes)) break;
        bytes += event.bytes;
        count++;
        taken++;
      }
      if (taken === 0) break;
      this.#ready.delete(queue);
      batch.push({ queue, events: queue.waiting.splice(0, taken) });
    }
    return batch;
  }

  /** Settles what the reply decides, and puts the rest back. Topics not held are released. */
  settle(batch: Batch, { results, retryAfterMs }: Reply, now: Moment): Hold {
    const whole = 'error' in results ? results : undefined;
    const total = batch.reduce((sum, { events }) => sum + events.length, 0);
    const held: Queue[] = [];
    let index = 0;
    let cost = 0;
    for (const { queue, events } of batch) {
      const unsettled: Pending[] = [];
      let failure: Failure | undefined;
      for (const event of events) {
        const result = whole ?? (results as (Receipt | Failure)[])[index++];
        if (result && !('error' in result)) {
          event.settle(result);
          this.#budget.stored(queue.failures > 0);
        } else if (result) {
          unsettled.push(event);
          if (!failure || PASSING_ERRORS.has(result.error)) failure = result;
        }
      }
      queue.waiting.unshift(...unsettled);
      queue.lastFailure = failure && PASSING_ERRORS.has(failure.error) ? failure : undefined;
      if (queue.lastFailure) {
        held.push(queue);
        if (STRAIN_ERRORS.has(queue.lastFailure.error)) cost += unsettled.length;
        continue;
      }
      const suspects = whole ? total : unsettled.length;
      queue.failures = 0;
      queue.maxEvents = failure ? Math.ceil(suspects / 2) : BATCH_MAX_EVENTS;
      if (failure && (suspects === 1 || ADDRESS_ERRORS.has(failure.error))) {
        this.#giveUp(queue, failure, now);
      } else this.#release([queue]);
    }
    const failures = Math.max(0, ...held.map((queue) => queue.failures++));
    // A crowd that was refused together must not return together when `Retry-After` has passed.
    const waitMs = held.some(({ lastFailure }) => lastFailure?.error === 'overloaded')
      ? (retryAfterMs ?? OVERLOADED_WAIT_MS) + backoffMs(failures, 500, 4_000)
      : (retryAfterMs ?? 0) + backoffMs(failures, 50, 2_000);
    return this.#hold(held, cost, waitMs, now);
  }

  /** Releases topics whose wait is over, if the budget allows. Returns those that must wait on. */
  resume({ queues, cost }: Hold, now: Moment): Hold {
    if (!this.#budget.tryTake(cost, now.steadyMs)) {
      return this.#hold(queues, cost, BUDGET_WAIT_MS * (0.5 + Math.random()), now);
    }
    this.#release(queues);
    return { queues: [], cost: 0, waitMs: 0 };
  }

  /** The topics given up since the last call. Each stays out until it is passed to `fail`. */
  takeGivenUp(): GivenUp[] {
    return this.#givenUp.splice(0);
  }

  /** The events behind a failed one fail too, or they would be stored after a hole. */
  fail({ queue, failure }: GivenUp): void {
    const { error, message, head } = failure;
    const text = `${queue.topic}: ${message}`;
    const refusal = refusalOf(queue.topic, failure);
    const doubt = `it may or may not be stored; ${text}`;
    const unknown = (cause: LanternError) =>
      new LanternError('outcome_unknown', doubt, undefined, cause);
    // A head shows that the key was looked up, which holds only for the event that was refused.
    const ofEarlier = unknown(refusalOf(queue.topic, { ...failure, head: undefined }));
    const aborted = new LanternError('aborted', `an earlier event failed with ${error}; ${text}`);
    this.#forget(queue);
    queue.waiting.forEach((event, index) => {
      // Keys are looked up first, so a used number is another event's, and no attempt can get it.
      const isTaken = index === 0 && error === 'wrong_seq' && (head ?? 0) >= (event.seq ?? 0);
      if (event.inDoubt && !isTaken) event.settle(index === 0 ? unknown(refusal) : ofEarlier);
      else event.settle(index === 0 ? refusal : aborted);
    });
  }

  /** Nothing need wait for an event that can land only in its own place. */
  #giveUp(queue: Queue, refusal: Failure, now: Moment): void {
    const [first] = queue.waiting;
    // Once its key may have expired, the event that has used its number may be itself.
    const failure =
      first?.inDoubt && isLate(first, now) ? { ...refusal, head: undefined } : refusal;
    const untilMs = queue.waiting.reduce(
      (latest, { hasOnePlace, landsByMs }) => (hasOnePlace ? latest : Math.max(latest, landsByMs)),
      now.steadyMs,
    );
    this.#ready.delete(queue);
    if (untilMs > now.steadyMs) this.#givenUp.push({ queue, failure, untilMs });
    else this.fail({ queue, failure, untilMs });
  }

  #hold(queues: readonly Queue[], cost: number, waitMs: number, now: Moment): Hold {
    return { queues: queues.filter((queue) => !this.#expire(queue, now, waitMs)), cost, waitMs };
  }

  #release(queues: readonly Queue[]): void {
    for (const queue of queues) {
      if (queue.waiting.length > 0) this.#ready.add(queue);
      else this.#forget(queue);
    }
  }

  #forget(queue: Queue): void {
    this.#ready.delete(queue);
    this.#queues.delete(queue.topic);
  }

  /** No attempt starts after the deadline, when the home might have forgotten the key. */
  #expire(queue: Queue, now: Moment, waitMs: number): boolean {
    if (!queue.waiting[0] || !isLate(queue.waiting[0], plus(now, waitMs))) return false;
    this.#giveUp(queue, queue.lastFailure ?? TIMEOUT, now);
    return true;
  }
}

/** How long a request with this event may take to arrive, if it leaves now. */
export function arrivesWithinMs({ deadline, inDoubt, hasOnePlace }: Pending, at: Moment): number {
  if (hasOnePlace) return Number.POSITIVE_INFINITY;
  const wallMs = inDoubt ? deadline.wallMs - at.wallMs : Number.POSITIVE_INFINITY;
  return Math.floor(Math.min(deadline.steadyMs - at.steadyMs, wallMs)) + ARRIVES_LATE_MS;
}

/** Keys expire while this machine sleeps. Only a repeat depends on one, and heeds the wall clock. */
export function isLate({ deadline, inDoubt }: Pending, at: Moment): boolean {
  return at.steadyMs >= deadline.steadyMs || (inDoubt && at.wallMs >= deadline.wallMs);
}
