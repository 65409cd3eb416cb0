import { now, steadyMs } from '../clock.ts';
import { Backlog, type Batch, type Pending } from './backlog.ts';
import type { Route } from './route.ts';
import type { Sender } from './sender.ts';

const REQUESTS_PER_HOME = 4;

interface Home {
  readonly name: string;
  readonly route: Route;
  readonly backlog: Backlog;
  requests: number;
  scheduled: boolean;
}

/** Runs the requests and the timers that take events from their homes' backlogs to an outcome. */
export class Dispatcher {
  readonly #sender: Sender;
  readonly #homes = new Map<string, Home>();
  #stopped = false;

  constructor(sender: Sender) {
    this.#sender = sender;
  }

  add(topic: string, event: Pending): void {
    const home = this.#home(topic.slice(0, Math.max(0, topic.indexOf('/'))));
    home.backlog.add(topic, event);
    this.#schedule(home);
  }

  /** It starts no more requests, so its events may never be settled. */
  stop(): void {
    this.#stopped = true;
  }

  #home(name: string): Home {
    let home = this.#homes.get(name);
    if (!home) {
      const route = this.#sender.routeTo(name);
      home = { name, route, backlog: new Backlog(route.budget), requests: 0, scheduled: false };
      this.#homes.set(name, home);
    }
    return home;
  }

  /** Waits for the running code to finish, so that all it publishes can share a request. */
  #schedule(home: Home): void {
    if (home.scheduled) return;
    home.scheduled = true;
    queueMicrotask(() => {
      home.scheduled = false;
      while (!this.#stopped && home.requests < REQUESTS_PER_HOME) {
        const { windowBytes, limits } = home.route;
        const maxBytes = Math.min(windowBytes, limits.bytes_per_s || windowBytes);
        const batch = home.backlog.take(now(), maxBytes, limits.events_per_s);
        if (batch.length === 0) break;
        void this.#send(home, batch);
      }
      for (const givenUp of home.backlog.takeGivenUp()) {
        setTimeout(() => {
          home.backlog.fail(givenUp);
          this.#schedule(home);
        }, givenUp.untilMs - steadyMs());
      }
      if (home.backlog.empty && home.requests === 0) this.#homes.delete(home.name);
    });
  }

  async #send(home: Home, batch: Batch): Promise<void> {
    home.requests++;
    const reply = await this.#sender.send(
      home.route,
      batch.flatMap(({ events }) => events),
    );
    let hold = home.backlog.settle(batch, reply, now());
    // A wait for some topics holds up no others. One for the whole request also keeps its slot.
    const keepsSlot = hold.queues.length > 0 && 'error' in reply.results;
    if (!keepsSlot) home.requests--;
    this.#schedule(home);
    while (hold.queues.length > 0) {
      await new Promise((resolve) => setTimeout(resolve, hold.waitMs));
      hold = home.backlog.resume(hold, now());
      if (hold.queues.length > 0) this.#schedule(home);
    }
    if (keepsSlot) home.requests--;
    this.#schedule(home);
  }
}
