import type { Random } from '../random.ts';
import { type Connection, epochOf, type Frame, now, type Run, seqOf } from '../record.ts';
import { sleep } from '../wait.ts';
import { openEvents, openSocket, type Stream } from './streams.ts';
import { TOKEN } from './tokens.ts';
import type { Address } from './transport.ts';

/**
 * A steady reader keeps to one replica. A roaming one leaves every few seconds, stays away, and
 * resumes in another region. A slow one stops reading for long spells. A viewer moves only when it
 * must. A trickling one reads a few KiB every few seconds, and a sipping one about twice a second.
 * A stalled one stops once it is subscribed.
 */
export type Habit = 'steady' | 'roaming' | 'slow' | 'viewer' | 'trickling' | 'sipping' | 'stalled';

/** These must fill their sockets, with events whose filler would compress to nothing. */
const PLAIN_HABITS: Habit[] = ['trickling', 'sipping', 'stalled'];

const SLOW_HABITS: Habit[] = ['slow', 'trickling', 'sipping', 'stalled'];

/** The least and the most that these rest after an event. */
const RESTS_MS: Partial<Record<Habit, [number, number]>> = {
  trickling: [1000, 4000],
  sipping: [200, 1000],
};

const LONGEST_ABSENCE_MS = 16_000;

let socketsOpened = 0;

export class Subscriber {
  readonly #cursors = new Map<string, string>();
  #stream?: Stream;
  #leave = () => {};
  #absence?: Promise<Address[]>;
  #isHurrying = false;
  #isStopped = false;

  constructor(
    private readonly name: string,
    private readonly habit: Habit,
    private readonly topics: string[],
    private readonly run: Run,
    private readonly random: Random,
  ) {
    if (random.percent(70)) for (const topic of topics) this.#cursors.set(topic, '0');
  }

  async live(first: Address, replicas: Address[], awaitTurn = async () => {}): Promise<void> {
    let replica = first;
    for (await awaitTurn(); !this.#isStopped; await awaitTurn()) {
      await this.#visit(replica);
      const isAway = this.habit === 'roaming' && this.random.percent(30);
      await this.#linger(this.random.between(0, isAway ? LONGEST_ABSENCE_MS : 200));
      await sleep(100);
      const choices = (await this.#absence) ?? replicas;
      this.#absence = undefined;
      if (this.habit === 'steady') continue;
      const { region } = replica;
      const elsewhere = choices.filter((other) => other.region !== region);
      replica = this.random.pick(elsewhere.length ? elsewhere : choices);
    }
  }

  /** Hangs up, keeps its cursors, and comes back to one of the replicas that end the absence. */
  depart(absence: Promise<Address[]>): void {
    this.#absence = absence;
    this.#leave();
  }

  /** From now on it stays connected, and reads at once. */
  hurry(): void {
    this.#isHurrying = true;
    this.#stream?.setReading(true);
  }

  hasReached(heads: Map<string, number>): boolean {
    return this.topics.every((t) => seqOf(this.#cursors.get(t) ?? '0') >= (heads.get(t) ?? 0));
  }

  stop(): void {
    this.#isStopped = true;
    this.hurry();
    this.#leave();
  }

  async #visit(replica: Address): Promise<void> {
    const connection: Connection = {
      client: this.name,
      replica: replica.id,
      transport: this.random.percent(35) ? 'sse' : 'ws',
      slow: SLOW_HABITS.includes(this.habit),
      asks: this.topics.map((topic) => ({ topic, cursor: this.#cursors.get(topic) })),
      frames: [],
      at: now(),
      until: 0,
    };
    // An event stream takes a cursor for every topic or for none.
    if (new Set(connection.asks.map(({ cursor }) => !cursor)).size > 1) connection.transport = 'ws';
    const stream = this.#open(replica, connection, (frame) => {
      if (connection.until) return;
      connection.frames.push(frame);
      this.#follow(frame);
      if (this.#pausesAfter(frame, connection)) stream.setReading(false);
    });
    this.#stream = stream;
    void stream.asked.then((askedAt) => Object.assign(connection, { askedAt }));
    this.#leave = () => {
      connection.until ||= now();
      stream.close();
    };
    void this.#behave(connection, stream);
    const code = await stream.closed;
    if (!connection.until) Object.assign(connection, { until: now(), closedWith: code });
    this.run.connections.push(connection);
  }

  #open(replica: Address, { transport, asks }: Connection, listener: (frame: Frame) => void) {
    const port = replica.clientPort;
    if (transport === 'sse') return openEvents(port, asks, TOKEN, listener);
    const subscribes = asks.map((ask) => ({ type: 'subscribe', ...ask }));
    const deflates = !PLAIN_HABITS.includes(this.habit) && socketsOpened++ % 2 === 0;
    return this.random.percent(50)
      ? openSocket(port, subscribes, listener, { authorization: `Bearer ${TOKEN}` }, deflates)
      : openSocket(port, [{ type: 'auth', token: TOKEN }, ...subscribes], listener, {}, deflates);
  }

  #follow(frame: Frame): void {
    if (frame.type === 'error') this.#leave();
    if (frame.type === 'subscribed' || frame.type === 'reset') {
      this.#cursors.set(frame.topic, `${frame.epoch}-${frame.seq}`);
    } else if (frame.type === 'event') {
      this.#cursors.set(
        frame.topic,
        `${epochOf(this.#cursors.get(frame.topic) ?? '')}-${frame.seq}`,
      );
    }
  }

  #pausesAfter(frame: Frame, { asks }: Connection): boolean {
    if (this.#isHurrying) return false;
    if (RESTS_MS[this.habit]) return frame.type === 'event';
    return this.habit === 'stalled' && 'epoch' in frame && frame.topic === asks[0]?.topic;
  }

  async #behave(connection: Connection, stream: Stream): Promise<void> {
    const restMs = RESTS_MS[this.habit];
    while (restMs && !connection.until) {
      await sleep(this.random.between(...restMs));
      stream.setReading(true);
    }
    while (this.habit === 'roaming' || this.habit === 'slow') {
      await this.#linger(this.random.between(500, 5000));
      if (connection.until || this.#isHurrying) return;
      if (this.habit === 'roaming') return this.#leave();
      stream.setReading(false);
      await this.#linger(this.random.between(5000, 30_000));
      stream.setReading(true);
    }
  }

  async #linger(ms: number): Promise<void> {
    const deadline = now() + ms;
    while (!this.#isHurrying && now() < deadline) await sleep(Math.min(250, deadline - now()));
  }
}
