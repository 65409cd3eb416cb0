const SHIFTS = [7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21];
const SINES = Int32Array.from({ length: 64 }, (_, i) => Math.abs(Math.sin(i + 1)) * 2 ** 32);

/**
 * The MD5 of a text's UTF-8, in hexadecimal (RFC 1321). It finds mistakes, and stops no attacker.
 * Browsers have only hashes that answer later, and none at all on a plain `http://` page.
 */
export function md5(text: string): string {
  const bytes = new TextEncoder().encode(text);
  const padded = new Uint8Array(64 * Math.ceil((bytes.length + 9) / 64));
  const view = new DataView(padded.buffer);
  padded.set(bytes);
  padded[bytes.length] = 0x80;
  view.setBigUint64(padded.length - 8, BigInt(8 * bytes.length), true);

  let state: State = [0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476];
  for (let block = 0; block < padded.length; block += 64) state = mix(state, view, block);
  return state
    .flatMap((word) => [0, 8, 16, 24].map((shift) => (word >>> shift) & 0xff))
    .map((byte) => byte.toString(16).padStart(2, '0'))
    .join('');
}

type State = readonly [number, number, number, number];

function mix(state: State, view: DataView, block: number): State {
  let [a, b, c, d] = state;
  for (let step = 0; step < 64; step++) {
    const round = step >> 4;
    let sum = a + (SINES[step] as number);
    if (round === 0) sum += ((b & c) | (~b & d)) + wordAt(view, block, step);
    else if (round === 1) sum += ((d & b) | (~d & c)) + wordAt(view, block, 5 * step + 1);
    else if (round === 2) sum += (b ^ c ^ d) + wordAt(view, block, 3 * step + 5);
    else sum += (c ^ (b | ~d)) + wordAt(view, block, 7 * step);
    const shift = SHIFTS[4 * round + (step & 3)] as number;
    a = d;
    d = c;
    c = b;
    b = (b + ((sum << shift) | (sum >>> (32 - shift)))) | 0;
  }
  return [(state[0] + a) | 0, (state[1] + b) | 0, (state[2] + c) | 0, (state[3] + d) | 0];
}

const wordAt = (view: DataView, block: number, index: number) =>
  view.getInt32(block + 4 * (index & 15), true);
