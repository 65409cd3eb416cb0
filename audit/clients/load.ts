import type { Random } from '../random.ts';
import { type Census, epochOf, FORMING, homeOf, note, now, type Run, seqOf } from '../record.ts';
import { each, eventually, sleep } from '../wait.ts';
import type { Cluster } from '../world/cluster.ts';
import { type Node, PATIENCE_MS } from '../world/node.ts';
import { readHistory } from './history.ts';
import { resumeAtLastMoment } from './last-moment.ts';
import { Publisher, type Wish } from './publisher.ts';
import { type Habit, Subscriber } from './subscriber.ts';

const BOARDS_PER_HOME = 12;
const TAIL_EVENTS = 20;
const HABITS: Habit[] = ['steady', 'steady', 'roaming', 'roaming', 'roaming', 'slow'];
const RELOADING_HABITS: Habit[] = ['steady', 'roaming'];

/** The clients that every part has. Publishes start on a schedule, however the earlier ones fare. */
export class Load {
  readonly #boards: string[];
  /** Large events, to fill slow readers' sockets and capped links. */
  readonly #bulky: string[];
  /** Each has two publishers, which compete for every number. */
  readonly #outboxes: string[];
  /** Written at the start and at the end, and never between. */
  readonly #idle: string[];
  /** Their viewers are told to reload every few seconds. */
  readonly #reloaded: string[];
  /** A crowd's topics, which are browsed, counted and read back with the rest. */
  readonly #adopted: string[] = [];
  readonly #publisher: Publisher;
  readonly #subscribers: Subscriber[] = [];
  readonly #lives: Promise<void>[] = [];
  readonly #publishing = new Set<Promise<unknown>>();
  #mayLeap = false;
  #isHeld = false;
  #isStopped = false;

  constructor(
    private readonly run: Run,
    private readonly cluster: Cluster,
    private readonly homes: string[],
    private readonly random: Random,
  ) {
    const named = (path: string, count: number) =>
      homes.flatMap((home) => Array.from({ length: count }, (_, n) => `${home}/${path}/${n}`));
    this.#boards = named('bôard', BOARDS_PER_HOME);
    this.#bulky = named('bulky', 1);
    this.#outboxes = named('outbox', 1);
    this.#idle = named('idle', 2);
    this.#reloaded = named('reloaded', 1);
    this.#publisher = new Publisher(run, cluster.nodes);
  }

  get ownTopics(): string[] {
    return [...this.#boards, ...this.#bulky, ...this.#outboxes, ...this.#idle];
  }

  get #topics(): string[] {
    return [...this.ownTopics, ...this.#reloaded, ...this.#adopted];
  }

  adopt(topics: string[]): void {
    this.#adopted.push(...topics);
  }

  /** From now on resets may skip numbers. Heads then count no events, so no census may follow. */
  letResetsLeap(): void {
    this.#mayLeap = true;
  }

  /** Publishes one request, and retries it if it has keys. */
  publish(wishes: Wish[], random: Random): Promise<void> {
    return this.#track(this.#publisher.insist(wishes, random));
  }

  async start(): Promise<void> {
    for (const node of this.cluster.nodes) {
      const place = `${this.homes[0]}-${node.index}`;
      for (const [n, habit] of HABITS.entries()) {
        const name = `${habit}-${place}.${n}`;
        this.#subscribe(
          name,
          habit,
          node,
          this.#usualTopics(habit, this.random.fork(`topics ${name}`)),
        );
      }
      for (const habit of RELOADING_HABITS)
        this.#subscribe(`reloading-${habit}-${place}`, habit, node, this.#reloaded);
    }
    await this.#touch(this.#idle, 'first');
    this.#every(12, 'boards', (random) => this.publish(this.#boardEvents(random), random));
    this.#every(50, 'bulky', (random) => {
      const bytes = random.percent(1) ? 190_000 : 6000;
      return this.publish([{ topic: random.pick(this.#bulky), bytes }], random);
    });
    this.#every(50, 'reloaded', (random) =>
      this.publish([{ topic: random.pick(this.#reloaded), bytes: 9 }], random),
    );
    this.#every(1500, 'resets', (random) => this.#track(this.#requestReset(random)));
    this.#every(100, 'old keys', (random) => this.#repeatOldKey(random));
    this.#every(40, 'history', (random) => this.#browse(random));
    this.#every(100, 'last moment', (random) => {
      const { gateways, nodes } = this.cluster;
      const node = random.pick(gateways.length && random.percent(70) ? gateways : nodes);
      return this.#track(resumeAtLastMoment(this.run, node, this.#boards, random));
    });
    for (const topic of this.#outboxes) {
      for (const rival of ['a', 'b']) this.#lives.push(this.#drainOutbox(topic, rival));
    }
  }

  /** A new home writes a few hidden events of its own, so the first census waits for them to end. */
  async censusAfterForming(): Promise<void> {
    const admitted = async () =>
      String(
        await each(this.cluster.nodes, async (node) =>
          (await node.metrics())('lantern_relay_events_admitted_total'),
        ),
      );
    const isStill = await eventually(PATIENCE_MS, async () => {
      const before = await admitted();
      await sleep(5000);
      return before === (await admitted());
    });
    note(this.run, 'staging', 'a new cluster comes to rest', true, isStill);
    await this.census(FORMING, false);
  }

  /** Holds the publishers while it reads the relay counters. */
  async census(
    after: string,
    hasFallenSilent: boolean,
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
          receivedBytes: total('received_bytes'),
          repeatedBytes: total('repeated_bytes'),
          after,
          hasFallenSilent,
          loss: lossOf?.(region, home),
        });
      }
    }
    this.#isHeld = false;
  }

  /** Lets every subscriber catch up, reads all that each replica still keeps, and returns the heads. */
  async finish(): Promise<Map<string, number>> {
    this.#isHeld = true;
    await Promise.all(this.#publishing);
    // An event comes last, since a reset of unknown outcome would hide the head from the judge.
    await this.#touch([...this.#idle, ...this.#reloaded], 'last');
    for (const subscriber of this.#subscribers) subscriber.hurry();
    const heads = await this.#quiesce(true);
    await eventually(PATIENCE_MS, () => this.#subscribers.every((s) => s.hasReached(heads)));
    await each(this.cluster.nodes, async (replica) => {
      for (const topic of this.#topics) await this.#readAll(replica, topic);
    });
    return heads;
  }

  async stop(): Promise<void> {
    this.#isStopped = true;
    for (const subscriber of this.#subscribers) subscriber.stop();
    await Promise.all([...this.#lives, ...this.#publishing]);
  }

  #usualTopics(habit: Habit, random: Random): string[] {
    const boards = this.homes.map((home) =>
      random.pick(this.#boards.filter((topic) => homeOf(topic) === home)),
    );
    const others =
      habit === 'slow' ? this.#bulky : [random.pick(this.#outboxes), random.pick(this.#idle)];
    return [...boards, ...others];
  }

  #subscribe(name: string, habit: Habit, node: Node, topics: string[]): void {
    const subscriber = new Subscriber(name, habit, topics, this.run, this.random.fork(name));
    this.#subscribers.push(subscriber);
    this.#lives.push(subscriber.live(node, this.cluster.nodes));
  }

  async #requestReset(random: Random): Promise<void> {
    const query = { topic: random.pick(this.#reloaded), limit: 1, final: false };
    const { page } = await readHistory(this.run, random.pick(this.cluster.nodes), query);
    const key = random.bytes(9).toString('base64url');
    const leaps = page && this.#mayLeap && random.percent(50);
    const seq = leaps ? page.head + random.between(1, 60) : undefined;
    await this.publish([{ topic: query.topic, key, seq, reset: true, bytes: 9 }], random);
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
    const isOwn = this.homes.includes(homeOf(topic)) && !this.#idle.includes(topic);
    if (key && isOwn) await this.publish([{ topic, key, bytes: 9 }], random);
  }

  #track<T>(work: Promise<T>): Promise<T> {
    this.#publishing.add(work);
    return work.finally(() => this.#publishing.delete(work));
  }

  async #touch(topics: string[], key: string): Promise<void> {
    await each(topics, (topic) =>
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
    const { page } = await readHistory(this.run, random.pick(this.cluster.nodes), query);
    if (!page) return;
    const seq = Math.max(0, page.head - random.between(0, random.pick([0, 150, page.head])));
    const cursor = `${epochOf(page.cursor)}-${seq}`;
    await readHistory(this.run, random.pick(this.cluster.nodes), { ...query, cursor });
  }

  /** Holds the publishers, and returns the topics' heads once all replicas agree on them. */
  async #quiesce(final: boolean): Promise<Map<string, number>> {
    this.#isHeld = true;
    await Promise.all(this.#publishing);
    const heads = new Map<string, number>();
    const agree = async (topic: string) => {
      const query = { topic, limit: 1, final: false };
      const reads = await each(this.cluster.nodes, (r) => readHistory(this.run, r, query));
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

  async #readAll(replica: Node, topic: string): Promise<void> {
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
    const tail = this.#reloaded.includes(topic) ? 1 : this.#adopted.includes(topic) && TAIL_EVENTS;
    if (latest && cursor === '0' && tail) {
      cursor = `${epochOf(latest.cursor)}-${Math.max(0, latest.head - tail)}`;
      await readHistory(this.run, replica, { ...query, cursor });
    }
  }
}
