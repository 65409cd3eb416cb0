import type { Random } from '../random.ts';
import { type Attempt, answerTo, now, type Publish, type Run } from '../record.ts';
import { sleep } from '../wait.ts';
import { makeData } from './data.ts';
import { request } from './http.ts';
import type { Address } from './transport.ts';

/** `bytes` are random, and grow by a third in the data. `filler` more compress to nothing. */
export type Wish = Omit<Attempt, 'digest'> & { bytes: number; filler?: number };

const MOST_TRIES = 4;

/** Publishes through any replica, up or not, and records each request with its answer. */
export class Publisher {
  constructor(
    private readonly run: Run,
    private readonly replicas: Address[],
    private serial = 0,
  ) {}

  /** Each attempt has data of its own, so the record shows which of them was stored. */
  async once(wishes: Wish[], random: Random, through?: string): Promise<Publish> {
    const replica = random.pick(this.replicas.filter((r) => !through || r.region === through));
    const attempts: Attempt[] = [];
    const events = wishes.map(({ bytes, filler = 0, ...fields }) => {
      const padding = random.bytes(bytes).toString('base64') + 'x'.repeat(filler);
      const { text, digest } = makeData(this.serial++, padding);
      attempts.push({ ...fields, digest });
      if (fields.reset) return JSON.stringify(fields);
      return `${JSON.stringify(fields).slice(0, -1)},"data":${text}}`;
    });
    const body = events.length > 1 ? `[${events.join()}]` : events.join();
    const at = now();
    const { status, text, headers } = await request(replica.clientPort, '/v1/publish', { body });
    const publish: Publish = { replica: replica.id, at, until: now(), attempts, status };
    if (status)
      Object.assign(publish, { body: JSON.parse(text), retryAfter: headers['retry-after'] });
    this.run.publishes.push(publish);
    return publish;
  }

  /** Retries what failed if it has keys, and at times repeats what succeeded, or races itself. */
  async insist(wishes: Wish[], random: Random, through?: string): Promise<void> {
    const hasKeys = wishes.every(({ key }) => key);
    const rival = hasKeys && random.percent(5) && this.once(wishes, random.fork('rival'), through);
    for (let tries = 1; ; tries++) {
      const { status } = await this.once(wishes, random, through);
      if (!hasKeys || tries === MOST_TRIES || (status === 200 && random.percent(90))) break;
      await sleep(random.between(0, 2000));
    }
    await rival;
  }

  /** Publishes one event as number `seq`, and returns the number to try next. */
  async numbered(topic: string, seq: number, random: Random): Promise<number> {
    const answer = answerTo(await this.once([{ topic, seq, bytes: 30 }], random), 0);
    return (answer?.seq ?? answer?.head ?? seq - 1) + 1;
  }
}
