import { md5 } from './md5.ts';

/** What PostgreSQL's `md5(board::text)` gives for a `jsonb` column with this value. */
export const checksum = (board: unknown): string => md5(asJsonb(board));

/** Compares what a page shows with the checksums that its backend sends. */
export class Checksums {
  readonly #shown: (() => unknown) | undefined;
  #isOn = false;
  #lastMiss: unknown;

  constructor(shown: (() => unknown) | undefined) {
    this.#shown = shown;
  }

  /**
   * A snapshot that was read while the board changed fails once. If the same checksum fails again,
   * the page spells that board differently, as it does `1.50`, and another load would not help.
   */
  acceptsSnapshot(expected: unknown): boolean {
    this.#isOn = expected !== undefined;
    if (expected === this.#lastMiss || this.#matches(expected)) return true;
    this.#lastMiss = expected;
    return false;
  }

  /** Code that forgets the checksum may forget more, so an event with none fails. */
  acceptsEvent(data: unknown): boolean {
    return this.#matches((data as { checksum?: unknown } | null)?.checksum);
  }

  #matches(expected: unknown): boolean {
    if (!this.#shown || !this.#isOn || expected === null) return true;
    return expected === checksum(this.#shown());
  }
}

function asJsonb(value: unknown): string {
  if (typeof value === 'number') return inFull(JSON.stringify(value));
  if (typeof value !== 'object' || value === null) return JSON.stringify(value) ?? 'null';
  if (Array.isArray(value)) return `[${value.map(asJsonb).join(', ')}]`;
  const members = Object.entries(value)
    .filter(([, member]) => member !== undefined)
    .map(([key, member]) => ({ order: utf8(key), text: `${asJsonb(key)}: ${asJsonb(member)}` }))
    .sort(({ order: a }, { order: b }) => a.length - b.length || (a < b ? -1 : 1));
  return `{${members.map(({ text }) => text).join(', ')}}`;
}

/** One character for each byte. `jsonb` sorts keys by their length in bytes, and then by those. */
const utf8 = (key: string) =>
  /^[ -~]*$/.test(key)
    ? key
    : Array.from(new TextEncoder().encode(key), (byte) => String.fromCharCode(byte)).join('');

/** `jsonb` writes no exponent. */
function inFull(number: string): string {
  return number.replace(/(\d)\.?(\d*)e([+-]\d+)/, (_, first, rest, exponent) =>
    exponent < 0
      ? `0.${'0'.repeat(-exponent - 1)}${first}${rest}`
      : first + rest.padEnd(Number(exponent), '0'),
  );
}
