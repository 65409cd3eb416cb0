import type { Address } from '../clients/transport.ts';
import { now, type Run } from '../record.ts';
import { each } from '../wait.ts';
import type { Audience, Cohort } from './audience.ts';
import type { Loiterers } from './loiterers.ts';
import type { Press } from './press.ts';
import { startWorker } from './remote.ts';
import type { Roles } from './worker.ts';

const AUDIENCES = 3;

const addresses = (replicas: Address[]) =>
  replicas.map(({ id, region, clientPort }) => ({ id, region, clientPort }));

/** Clients by the thousand. They have processes of their own, which start when first needed. */
export class Crowd {
  readonly #workers = new Map<string, Roles>();

  constructor(
    private readonly run: Run,
    private readonly replicas: Address[],
    private readonly recordFile: string,
  ) {}

  get press(): Press {
    return this.#worker('publishers').press;
  }

  get loiterers(): Loiterers {
    return this.#worker('publishers').loiterers;
  }

  async admit(cohort: Cohort): Promise<void> {
    const plain = { ...cohort, first: addresses(cohort.first) };
    await this.#audiences((audience, share) => audience.admit(plain, share, AUDIENCES));
  }

  depart(cohort: string): Promise<void> {
    return this.#audiences((audience) => audience.depart(cohort));
  }

  /** Brings a cohort back all at once, each member to another region than it left, if it can. */
  storm(cohort: string, to = this.replicas): Promise<void> {
    this.run.spans.push({ what: 'storm', cohort, at: now(), until: now() });
    return this.#audiences((audience) => audience.comeBack(cohort, addresses(to)));
  }

  wake(cohort: string): Promise<void> {
    return this.#audiences((audience) => audience.wake(cohort));
  }

  /** Stops publishing, and has every subscriber come back and read. */
  windDown(): Promise<void> {
    return this.#started(({ press, audience }) => Promise.all([press.hold(), audience.windDown()]));
  }

  catchUp(heads: Map<string, number>): Promise<void> {
    return this.#started(({ audience }) => audience.catchUp(heads));
  }

  stop(): Promise<void> {
    return this.#started(({ press, audience }) => Promise.all([press.hold(), audience.stop()]));
  }

  save(): Promise<void> {
    return this.#started(({ scribe }) => scribe.save(this.recordFile));
  }

  #worker(name: string): Roles {
    const setup = { name, settings: this.run.settings, replicas: addresses(this.replicas) };
    const worker = this.#workers.get(name) ?? startWorker(setup);
    this.#workers.set(name, worker);
    return worker;
  }

  async #audiences(act: (audience: Audience, share: number) => Promise<void>): Promise<void> {
    await each(Array.from({ length: AUDIENCES }), (_, share) =>
      act(this.#worker(`subscribers ${share}`).audience, share),
    );
  }

  async #started(act: (worker: Roles) => Promise<unknown>): Promise<void> {
    await each([...this.#workers.values()], act);
  }
}
