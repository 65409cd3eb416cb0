import { type Habit, Subscriber } from '../clients/subscriber.ts';
import type { Address } from '../clients/transport.ts';
import type { Random } from '../random.ts';
import type { Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import { PATIENCE_MS } from '../world/node.ts';

/** Subscribers that behave alike, and leave and come back together. */
export interface Cohort {
  name: string;
  habit: Habit;
  count: number;
  /** Each member takes one topic from each list. */
  topics: string[][];
  /** Where they start. Later they may go anywhere. */
  first: Address[];
}

/** With no gap, a storm's handshakes would stall this process, and spoil the times that it notes. */
const CONNECT_GAP_MS = 3;

/** One process's share of each cohort. */
export class Audience {
  readonly #cohorts = new Map<string, Subscriber[]>();
  readonly #returns = new Map<string, (replicas: Address[]) => void>();
  readonly #lives: Promise<void>[] = [];
  #lastTurn = Promise.resolve();
  #isStopped = false;

  constructor(
    private readonly run: Run,
    private readonly random: Random,
    private readonly replicas: Address[],
  ) {}

  get #all(): Subscriber[] {
    return [...this.#cohorts.values()].flat();
  }

  async admit(cohort: Cohort, share: number, shares: number): Promise<void> {
    const members: Subscriber[] = [];
    this.#cohorts.set(cohort.name, members);
    for (let n = share; n < cohort.count; n += shares) {
      const name = `${cohort.name}/${n}`;
      const random = this.random.fork(name);
      const topics = cohort.topics.map((list) => random.pick(list));
      const subscriber = new Subscriber(name, cohort.habit, topics, this.run, random);
      const first = random.pick(cohort.first);
      members.push(subscriber);
      this.#lives.push(subscriber.live(first, this.replicas, () => this.#awaitTurn()));
    }
    await this.#awaitTurn();
  }

  async depart(cohort: string): Promise<void> {
    const absence = new Promise<Address[]>((end) => this.#returns.set(cohort, end));
    for (const subscriber of this.#cohorts.get(cohort) ?? []) subscriber.depart(absence);
  }

  async comeBack(cohort: string, to: Address[]): Promise<void> {
    this.#returns.get(cohort)?.(to);
  }

  /** From now on they read at once. */
  async wake(cohort: string): Promise<void> {
    for (const subscriber of this.#cohorts.get(cohort) ?? []) subscriber.hurry();
  }

  async windDown(): Promise<void> {
    for (const end of this.#returns.values()) end(this.replicas);
    for (const subscriber of this.#all) subscriber.hurry();
  }

  async catchUp(heads: Map<string, number>): Promise<void> {
    await eventually(PATIENCE_MS, () => this.#all.every((member) => member.hasReached(heads)));
  }

  async stop(): Promise<void> {
    this.#isStopped = true;
    for (const subscriber of this.#all) subscriber.stop();
    await this.windDown();
    await Promise.all(this.#lives);
  }

  #awaitTurn(): Promise<void> {
    this.#lastTurn = this.#lastTurn.then(() =>
      this.#isStopped ? undefined : sleep(CONNECT_GAP_MS),
    );
    return this.#lastTurn;
  }
}
