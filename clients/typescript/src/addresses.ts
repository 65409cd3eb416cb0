/** For each home that only some regions serve, addresses in those regions. */
export type Homes = Readonly<Record<string, readonly string[]>>;

/** The replicas to try, in a random order, so that the clients of a dead one spread over the rest. */
export class Addresses {
  readonly #urls: readonly string[];
  #index = 0;

  private constructor(urls: readonly string[]) {
    const left = [...urls];
    this.#urls = urls.flatMap(() => left.splice(Math.floor(Math.random() * left.length), 1));
  }

  static of(addresses: readonly string[], scheme: 'ws' | 'http', path: string): Addresses {
    if (!Array.isArray(addresses) || addresses.length === 0) {
      throw new TypeError(
        'addresses must list at least one replica, such as ["https://example.com"]',
      );
    }
    const urls = addresses.map((address) => {
      const [, secure, rest] = /^(?:http|ws)(s?):\/\/([^?#]+?)\/*$/.exec(address) ?? [];
      if (!rest) throw new TypeError(`"${address}" is not an address like "https://example.com"`);
      // Older releases of React Native add a slash to every URL.
      return new URL(`${scheme}${secure}://${rest}${path}`).href.replace(/\/$/, '');
    });
    return new Addresses(urls);
  }

  static byHome(homes: Homes | undefined, scheme: 'ws' | 'http', path: string) {
    const entries = Object.entries(homes ?? {});
    return new Map(entries.map(([home, list]) => [home, Addresses.of(list, scheme, path)]));
  }

  /** The same replicas, with turns of their own. */
  copy(): Addresses {
    return new Addresses(this.#urls);
  }

  get count(): number {
    return this.#urls.length;
  }

  get current(): string {
    return this.#urls[this.#index] as string;
  }

  /** Moves to any other, so that viewers who are sent away do not all go to the same one. */
  scatter(): void {
    const step = 1 + Math.floor(Math.random() * (this.#urls.length - 1));
    this.#index = (this.#index + step) % this.#urls.length;
  }

  /** Moves on, unless an earlier failure of the same replica already has. */
  failed(url: string): void {
    if (url === this.current) this.#index = (this.#index + 1) % this.#urls.length;
  }
}
