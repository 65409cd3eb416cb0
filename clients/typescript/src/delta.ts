// Fossil's delta format, whose lengths and offsets count bytes of UTF-8.

const DIGITS = '0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz~';

/** The text that a delta makes of its base. Throws unless that has the stated size and checksum. */
export function applyDelta(baseText: string, deltaText: string): string {
  const [base, delta] = [toBytes(baseText), toBytes(deltaText)];
  let at = 0;
  /** A number, and the character that ends it. */
  const next = (): [number, string | undefined] => {
    let number = 0;
    for (; at < delta.length && DIGITS.includes(delta.charAt(at)); at++) {
      number = number * 64 + DIGITS.indexOf(delta.charAt(at));
    }
    return [number, delta[at++]];
  };
  const [size] = next();
  let value = '';
  while (value.length <= size) {
    const [number, command] = next();
    if (command === '@') {
      const [offset] = next();
      value += base.slice(offset, offset + number);
    } else if (command === ':') {
      value += delta.slice(at, at + number);
      at += number;
    } else if (command === ';' && value.length === size && sumOf(value) === number) {
      return toText(value);
    } else break;
  }
  throw new Error('the delta does not fit its base');
}

function sumOf(bytes: string): number {
  let sum = 0;
  for (let at = 0; at < bytes.length; at++) {
    sum = (sum + (bytes.charCodeAt(at) << (24 - 8 * (at & 3)))) | 0;
  }
  return sum >>> 0;
}

// A character for each byte. Some runtimes have no `TextEncoder` or `TextDecoder`.
const NOT_ASCII = /[\u0080-\uffff]+/g;
const toBytes = (text: string) =>
  text.replace(NOT_ASCII, (run) => unescape(encodeURIComponent(run)));
const toText = (bytes: string) =>
  bytes.replace(NOT_ASCII, (run) => decodeURIComponent(escape(run)));
