// Going over an event's text is most of a publisher's work, so a large one is encoded only once.
// A small one stays text until it is sent, since a buffer of its own would cost more.

/** One event as it goes on the wire, with a comma after it. */
export interface Encoded {
  readonly content: string | Uint8Array;
  readonly bytes: number;
}

const SMALL_CHARS = 2_000;
/** Made on first use, so that the package loads where there is none, as under jsdom. */
let encoder: TextEncoder | undefined;
let scratch = new Uint8Array(3 * SMALL_CHARS);

export function encode(text: string): Encoded {
  encoder ??= new TextEncoder();
  if (scratch.length < 3 * text.length) scratch = new Uint8Array(3 * text.length);
  const { written } = encoder.encodeInto(text, scratch);
  return { content: text.length > SMALL_CHARS ? scratch.slice(0, written) : text, bytes: written };
}

/** A JSON array of the events. */
export function requestBody(events: readonly Encoded[]): Uint8Array<ArrayBuffer> {
  encoder ??= new TextEncoder();
  const body = new Uint8Array(events.reduce((sum, { bytes }) => sum + bytes, 1));
  let at = 0;
  let text = '[';
  for (const { content } of events) {
    if (typeof content === 'string') text += content;
    else {
      at += encoder.encodeInto(text, body.subarray(at)).written;
      body.set(content, at);
      at += content.length;
      text = '';
    }
  }
  encoder.encodeInto(text, body.subarray(at));
  body[body.length - 1] = ']'.charCodeAt(0);
  return body;
}

const [QUOTE, BACKSLASH, COMMA, SPACE] = [0x22, 0x5c, 0x2c, 0x20];
const DATA = ',"data":';

/** What counts against a token's `bytes_per_s`: the data, less whitespace between its tokens. */
export function dataBytes({ content }: Encoded): number {
  encoder ??= new TextEncoder();
  const bytes = typeof content === 'string' ? encoder.encode(content) : content;
  const isData = (at: number) => [...DATA].every((char, i) => bytes[at + i] === char.charCodeAt(0));
  // No string before the data can match, since its quotes are escaped.
  const start = bytes.findIndex((byte, at) => byte === COMMA && isData(at));
  if (start < 0) return 0;
  let [count, isInString, isEscaped] = [0, false, false];
  for (const byte of bytes.subarray(start + DATA.length, -'},'.length)) {
    if (byte === QUOTE && !isEscaped) isInString = !isInString;
    isEscaped = byte === BACKSLASH && !isEscaped;
    if (isInString || byte > SPACE) count++;
  }
  return count;
}
