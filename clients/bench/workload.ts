/** Events of one size, spread unevenly over topics. The other languages make the same. */
export class Workload {
  static readonly TOPICS = 200;
  readonly #items: object[];

  constructor(
    readonly prefix: string,
    bytes: number,
  ) {
    this.#items = Array.from({ length: Math.max(1, Math.round(bytes / 64)) }, (_, i) => ({
      id: 100_000 + i * 7_919,
      title: `Café card ${Math.imul(i + 1, 0x9e3779b1) >>> 8}`,
      done: i % 3 === 0,
      x: i + 0.5,
    }));
  }

  /** Roughly Zipf: an eighth of all events go to the first topic. */
  topic(n: number): string {
    return `${this.prefix}/${Math.floor((Workload.TOPICS + 1) ** ((n * 0.6180339887) % 1))}`;
  }

  data(seq: number) {
    return { seq, items: this.#items };
  }
}
