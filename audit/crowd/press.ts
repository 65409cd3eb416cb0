import { Publisher, type Wish } from '../clients/publisher.ts';
import type { Address } from '../clients/transport.ts';
import type { Random } from '../random.ts';
import { now, type Run } from '../record.ts';
import { each, sleep } from '../wait.ts';

/** A steady flow of arrays, each for a few of some topics. */
export interface Flow {
  name: string;
  topics: string[];
  requestsPerSecond: number;
  eventsPerRequest: number;
  mostBytes: number;
  /** The only region that takes its publishes, if they are to stay off the links. */
  through?: string;
}

/** Far above the serials of the part's other publisher, so that no two attempts share data. */
const FIRST_SERIAL = 1e9;
const TOPICS_PER_REQUEST = 6;
/** With its envelope, this is within 1 KiB of the 256 KiB that data may have. */
const LARGEST = { bytes: 9000, filler: 249_500 };

/** The crowd's publishers. */
export class Press {
  readonly #publisher: Publisher;
  readonly #publishing = new Set<Promise<unknown>>();
  #isHeld = false;

  constructor(
    run: Run,
    private readonly random: Random,
    replicas: Address[],
  ) {
    this.#publisher = new Publisher(run, replicas, FIRST_SERIAL);
  }

  /** Requests start on a schedule, however the earlier ones fare. */
  async start(flow: Flow): Promise<void> {
    const since = now();
    let started = 0;
    setInterval(() => {
      for (; started < ((now() - since) * flow.requestsPerSecond) / 1000; started++) {
        if (!this.#isHeld) this.#send(flow, this.random.fork(`${flow.name} ${started}`));
      }
    }, 5);
  }

  /** Returns once no publish is under way. */
  async hold(): Promise<void> {
    this.#isHeld = true;
    await Promise.all(this.#publishing);
  }

  async release(): Promise<void> {
    this.#isHeld = false;
  }

  /** Gives each topic in turn one event of the largest size, at up to 32 MB a second. */
  async publishLargest(topics: string[]): Promise<void> {
    for (const topic of topics) {
      await Promise.all([this.#publisher.once([{ topic, ...LARGEST }], this.random), sleep(8)]);
    }
  }

  /** Gives each topic so many events of 20 to 45 KB, so that they end anywhere in a write. */
  async publishAssorted(topics: string[], count: number): Promise<void> {
    for (const topic of topics) {
      const wishes = Array.from({ length: count }, (_, n) => ({
        topic,
        key: `${n}`,
        bytes: this.random.between(15_000, 34_000),
      }));
      while (wishes.length) await this.#publisher.insist(wishes.splice(0, 10), this.random);
    }
  }

  /** Gives each topic in turn about a page of events to replay. */
  async publishPages(topics: string[], through: string): Promise<void> {
    for (const topic of topics) {
      const wishes: Wish[] = Array(25).fill({ topic, bytes: 30, filler: 4000 });
      await this.#publisher.once(wishes, this.random, through);
    }
  }

  /** Sends requests of 1 MB to one topic, each as soon as the last is answered, ignoring 429. */
  async flood(topic: string, connections: number, ms: number): Promise<void> {
    const end = now() + ms;
    const wishes: Wish[] = Array(16).fill({ topic, bytes: 1500, filler: 60_000 });
    await each(Array.from({ length: connections }), async (_, n) => {
      const random = this.random.fork(`flood ${n}`);
      for (; now() < end; await sleep(1)) await this.#publisher.once(wishes, random);
    });
  }

  #send(flow: Flow, random: Random): void {
    const topics = Array.from({ length: TOPICS_PER_REQUEST }, () => random.pick(flow.topics));
    const hasKeys = random.percent(70);
    const wishes = Array.from({ length: flow.eventsPerRequest }, () => ({
      topic: random.pick(topics),
      key: hasKeys ? random.bytes(9).toString('base64url') : undefined,
      bytes: random.between(1, flow.mostBytes),
    }));
    const work = this.#publisher
      .insist(wishes, random, flow.through)
      .finally(() => this.#publishing.delete(work));
    this.#publishing.add(work);
  }
}
