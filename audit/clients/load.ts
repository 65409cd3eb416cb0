import type { Random } from '../random.ts';
import { type Census, epochOf, homeOf, note, now, type Run, seqOf } from '../record.ts';
import { each, eventually, sleep } from '../wait.ts';
import type { Cluster } from '../world/cluster.ts';
import { PATIENCE_MS, type Replica } from '../world/replica.ts';
import { readHistory } from './history.ts';
import { Publisher, type Wish } from './publisher.ts';
import { type Habit, Subscriber } from './subscriber.ts';

const BOARDS_PER_HOME = 12;
const TAIL_EVENTS = 20;
const HABITS: Habit[] = ['steady', 'steady', 'roaming', 'roaming', 'roaming', 'slow'];

/** The clients that every part has. Publishes start on a schedule, however the earlier ones fare. */
export class Load {
  readonly #boards: string[];
  /** Large events, to fill slow readers' sockets and capped links. */
  readonly #bulky: string[];
  /** Each has two publishers, which compete for every number. */
  readonly #outboxes: string[];
  /** Written at the start and at the end, and never between. */
  readonly #idle: string[];
  /** A crowd's topics, which are browsed, counted and read back with the rest. */
  readonly #adopted: string[] = [];
  readonly #publisher: Publisher;
  readonly #subscribers: Subscriber[] = [];
  readonly #lives: Promise<void>[] = [];
  readonly #publishing = new Set<Promise<unknown>>();
  #isHeld = false;
  #isStopped = false;

  constructor(
    private readonly run: Run,
    private readonly cluster: Cluster,
    private readonly random: Random,
  ) {
    const named = (path: string, count: number) =>
      cluster.regions.flatMap((home) =>
        Array.from({ length: count }, (_, n) => `${home}/${path}/${n}`),
      );
    this.#boards = named('bôard', BOARDS_PER_HOME);
    this.#bulky = named('bulky', 1);
    this.#outboxes = named('outbox', 1);
    this.#idle = named('idle', 2);
    this.#publisher = new Publisher(run, cluster.replicas);
  }

  get ownTopics(): string[] {
    return [...this.#boards, ...this.#bulky, ...this.#outboxes, ...this.#idle];
  }

  get #topics(): string[] {
    return [...this.ownTopics, ...this.#adopted];
  }

  adopt(topics: string[]): void {
    this.#adopted.push(...topics);
  }

  /** Publishes one request, and retries it if it has keys. */
  publish(wishes: Wish[], random: Random): Promise<void> {
    return this.#track(this.#publisher.insist(wishes, random));
  }

  async start(): Promise<void> {
    for (const replica of this.cluster.replicas) {
      for (const [n, habit] of HABITS.entries())
        this.#subscribe(`${habit}-${replica.index}.${n}`, habit, replica);
    }
    await this.#touchIdleTopics('first');
    this.#every(12, 'boards', (random) => this.publish(this.#boardEvents(random), random));
    this.#every(50, 'bulky', (random) => {
      const bytes = random.percent(1) ? 190_000 : 6000;
      return this.publish([{ topic: random.pick(this.#bulky), bytes }], random);
    });
    this.#every(100, 'old keys', (random) => this.#repeatOldKey(random));
    this.#every(40, 'history', (random) => this.#browse(random));
    for (const topic of this.#outboxes) {
      for (const rival of ['a', 'b']) this.#lives.push(this.#drainOutbox(topic, rival));
    }
  }

  /** Holds the publishers while it reads the relay counters. */
  async census(
    hasLinkFailed: boolean,
    lossOf?: (region: string, home: string) => Census['loss'],
  ): Promise<void> {
    const heads = await this.#quiesce(false);
    for (const region of this.cluster.regions) {
      const sums = await each(this.cluster.inside(region), (replica) => replica.metrics());
      for (const home of this.cluster.regions.filter((other) => other !== region)) {
        const total = (name: string) =>
          sums.reduce((all, sum) => all + sum(`lantern_relay_${name}_total`, `home="${home}"`), 0);
        this.run.censuses.push({
          at: now(),
          region,
          home,
          stored: [...heads].reduce((all, [t, head]) => all + (homeOf(t) === home ? head : 0), 0),
          received: total('events_received'),
          admitted: total('events_admitted'),
          routeChanges: total('route_changes'),
          hasLinkFailed,
          loss: lossOf?.(region, home),
        });
      }
    }
    this.#isHeld = false;
  }

  /** Lets every subscriber catch up, reads all that each replica still keeps, and returns the heads. */
  async finish(): Promise<Map<string, number>> {
    await this.#touchIdleTopics('last');
    for (const subscriber of this.#subscribers) subscriber.hurry();
    const heads = await this.#quiesce(true);
    await eventually(PATIENCE_MS, () => this.#subscribers.every((s) => s.hasReached(heads)));
    await each(this.cluster.replicas, async (replica) => {
      for (const topic of this.#topics) await this.#readAll(replica, topic);
    });
    return heads;
  }

  async stop(): Promise<void> {
    this.#isStopped = true;
    for (const subscriber of this.#subscribers) subscriber.stop();
    await Promise.all([...this.#lives, ...this.#publishing]);
  }

  #subscribe(name: string, habit: Habit, replica: Replica): void {
    const random = this.random.fork(name);
    const boards = this.cluster.regions.map((home) =>
      random.pick(this.#boards.filter((topic) => homeOf(topic) === home)),
    );
    const others =
      habit === 'slow' ? this.#bulky : [random.pick(this.#outboxes), random.pick(this.#idle)];
    const subscriber = new Subscriber(name, habit, [...boards, ...others], this.run, random);
    this.#subscribers.push(subscriber);
    this.#lives.push(subscriber.live(replica, this.cluster.replicas));
  }

  #every(ms: number, name: string, act: (random: Random) => Promise<unknown>): void {
    const repeat = async () => {
      for (let n = 0; !this.#isStopped; n++) {
        if (!this.#isHeld) void act(this.random.fork(`${name}${n}`));
        await sleep(ms);
      }
    };
    this.#lives.push(repeat());
  }

  #boardEvents(random: Random): Wish[] {
    const topics = [random.pick(this.#boards), random.pick(this.#boards)];
    const hasKeys = random.percent(70);
    return Array.from({ length: random.percent(25) ? random.between(2, 16) : 1 }, () => ({
      topic: random.pick(topics),
      key: hasKeys ? random.bytes(9).toString('base64url') : undefined,
      bytes: random.between(1, 300),
    }));
  }

  /** Keys must outlast failovers, restarts and lost disks, so any earlier one may come again. */
  async #repeatOldKey(random: Random): Promise<void> {
    const { topic, key } = random.pick(random.pick(this.run.publishes).attempts);
    if (key && !this.#idle.includes(topic)) await this.publish([{ topic, key, bytes: 9 }], random);
  }

  #track<T>(work: Promise<T>): Promise<T> {
    this.#publishing.add(work);
    return work.finally(() => this.#publishing.delete(work));
  }

  async #touchIdleTopics(key: string): Promise<void> {
    await each(this.#idle, (topic) =>
      this.publish([{ topic, key, bytes: 9 }], this.random.fork(topic + key)),
    );
  }

  async #drainOutbox(topic: string, rival: string): Promise<void> {
    const random = this.random.fork(topic + rival);
    for (let seq = 1; !this.#isStopped; await sleep(random.between(10, 200))) {
      if (!this.#isHeld) seq = await this.#track(this.#publisher.numbered(topic, seq, random));
    }
  }

  /** Takes the latest cursor from one replica, and reads from it, or from before it, on another. */
  async #browse(random: Random): Promise<void> {
    const query = { topic: random.pick(this.#topics), limit: random.between(1, 20), final: false };
    const { page } = await readHistory(this.run, random.pick(this.cluster.replicas), query);
    if (!page) return;
    const seq = Math.max(0, page.head - random.between(0, random.pick([0, 150, page.head])));
    const cursor = `${epochOf(page.cursor)}-${seq}`;
    await readHistory(this.run, random.pick(this.cluster.replicas), { ...query, cursor });
  }

  /** Holds the publishers, and returns the topics' heads once all replicas agree on them. */
  async #quiesce(final: boolean): Promise<Map<string, number>> {
    this.#isHeld = true;
    await Promise.all(this.#publishing);
    const heads = new Map<string, number>();
    const agree = async (topic: string) => {
      const query = { topic, limit: 1, final: false };
      const reads = await each(this.cluster.replicas, (r) => readHistory(this.run, r, query));
      const found = new Set(reads.map(({ page }) => page?.head ?? -1));
      heads.set(topic, Math.max(...found));
      return found.size === 1 && !found.has(-1);
    };
    const agreed = await eventually(PATIENCE_MS, async () => {
      for (const topic of this.#topics) if (!(await agree(topic))) return false;
      return true;
    });
    note(
      this.run,
      'recovery',
      `replicas agree on heads ${final ? 'at the end' : 'midway'}`,
      true,
      agreed,
    );
    return heads;
  }

  async #readAll(replica: Replica, topic: string): Promise<void> {
    const query = { topic, limit: 1000, final: true };
    const { page: latest } = await readHistory(this.run, replica, query);
    let cursor = '0';
    const isDone = await eventually(PATIENCE_MS, async () => {
      for (;;) {
        const { page, status } = await readHistory(this.run, replica, { ...query, cursor });
        if (!page?.events.length) return status === 410 || seqOf(cursor) === page?.head;
        cursor = page.cursor;
      }
    });
    if (!isDone) throw new Error(`${replica.id} cannot read ${topic} after ${cursor}`);
    // Where the start has expired, the last events may be ones of unknown outcome that nobody saw.
    if (latest && cursor === '0' && this.#adopted.includes(topic)) {
      cursor = `${epochOf(latest.cursor)}-${Math.max(0, latest.head - TAIL_EVENTS)}`;
      await readHistory(this.run, replica, { ...query, cursor });
    }
  }
}
