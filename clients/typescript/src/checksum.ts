import { md5 } from './md5.ts';

/** What the manual's SQL function `board_checksum` gives for this board. */
export const checksum = (board: unknown): string => md5(spell(board, 0, ''));

const checksumIn = (data: unknown) => (data as { checksum?: unknown } | null)?.checksum;

/** Compares what a page shows with the checksums that its backend sends. */
export class Checksums {
  readonly #shown: (() => unknown) | undefined;
  #isOn = false;

  constructor(shown: (() => unknown) | undefined) {
    this.#shown = shown;
  }

  acceptsSnapshot(expected: unknown): boolean {
    this.#isOn = expected !== undefined;
    return this.#matches(expected);
  }

  /** Code that forgets the checksum may forget more, so an event with none fails. */
  acceptsEvent(data: unknown): boolean {
    return this.#matches(checksumIn(data));
  }

  /** Whether any board could fail to match this event. */
  judges(data: unknown): boolean {
    return Boolean(this.#shown) && this.#isOn && checksumIn(data) !== null;
  }

  #matches(expected: unknown): boolean {
    if (!this.#shown || !this.#isOn || expected === null) return true;
    return expected === checksum(this.#shown());
  }
}

/** A line for each value: its depth, its key and itself. No line depends on how JSON spelt it. */
function spell(value: unknown, depth: number, key: string): string {
  const line = (text: string) => `${depth} ${JSON.stringify(key)} ${text}\n`;
  if (typeof value === 'number' || typeof value === 'bigint') return line(bitsOf(Number(value)));
  if (typeof value !== 'object' || value === null) return line(JSON.stringify(value) ?? 'null');
  if (Array.isArray(value)) {
    return line('array') + Array.from(value, (item) => spell(item, depth + 1, '')).join('');
  }
  const members = Object.entries(value)
    .filter(([, member]) => member !== undefined)
    .map(([key, member]) => ({ order: utf8(key), lines: spell(member, depth + 1, key) }))
    .sort((a, b) => (a.order < b.order ? -1 : 1));
  return line('object') + members.map(({ lines }) => lines).join('');
}

/** One character for each byte, since keys are sorted by their UTF-8. */
const utf8 = (key: string) =>
  /^[ -~]*$/.test(key)
    ? key
    : Array.from(new TextEncoder().encode(key), (byte) => String.fromCharCode(byte)).join('');

const double = new DataView(new ArrayBuffer(8));

/** A backend's `JSON.stringify` turns -0 into 0 and infinity into null, so those count the same. */
function bitsOf(number: number): string {
  if (!Number.isFinite(number)) return 'null';
  double.setFloat64(0, number || 0);
  return double.getBigUint64(0).toString(16).padStart(16, '0');
}
