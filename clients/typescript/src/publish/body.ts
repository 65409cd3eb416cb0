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
