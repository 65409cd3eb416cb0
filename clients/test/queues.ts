const OWNERS = ['Ana', 'Zoë', '李雷', 'Omar 🙂', '"Bo"'];
const STATES = ['open', 'in review', 'blocked', 'done'];

/** A widget's value: a table of 19 kB, in which each change is to one row. */
export class Queues {
  readonly #rows = Array.from({ length: 203 }, (_, id) => row(id));

  next(): string {
    const id = draw(this.#rows.length);
    this.#rows[id] = row(id);
    return JSON.stringify(this.#rows);
  }
}

const draw = (bound: number) => Math.floor(Math.random() * bound);

const row = (id: number) => ({
  id,
  title: `Queue ${(Math.imul(id, 0x9e3779b1) >>> 0).toString(16)}`,
  owner: OWNERS[id % OWNERS.length],
  state: STATES[draw(STATES.length)],
  open: draw(1000),
  wait_ms: draw(100_000),
});
