import { type Frame, parseFrame } from '../frames.ts';
import { HIDDEN_HEARTBEAT_S, Watchdog } from '../watchdog.ts';

export interface StreamListener {
  frame(frame: Frame, text: string): void;
  /** `isMute` if it timed out before its first frame. */
  ended(reason: string, isMute?: boolean): void;
}

export const bearer = (token?: string): Record<string, string> =>
  token === undefined ? {} : { authorization: `Bearer ${token}` };

/**
 * One request to `/v1/events`. It uses `fetch`, since an `EventSource` would put the token in the
 * URL, where proxies log it, and would reconnect by itself. No callback follows `close`.
 */
export class EventStream {
  readonly #request = new AbortController();
  readonly #listener: StreamListener;
  /** The connection notices sooner that all its streams are silent. This notices that one is. */
  readonly #watchdog = new Watchdog(
    () => this.#end('no answer', !this.#hasSpoken),
    () => true,
  );
  #hasSpoken = false;

  constructor(url: string, token: string | undefined, listener: StreamListener) {
    this.#listener = listener;
    this.#watchdog.start();
    this.#read(url, token).then(
      () => this.#end('the event stream ended'),
      (error) => this.#end(`${error}`),
    );
  }

  close(): void {
    this.#watchdog.stop();
    this.#request.abort();
  }

  async #read(url: string, token: string | undefined): Promise<void> {
    const { signal } = this.#request;
    const headers = { ...bearer(token), accept: 'text/event-stream' };
    // A refused stream's connection closes unannounced, and Node may have sent this request on it.
    const ask = () => fetch(url, { headers, signal });
    const { status, body } = await ask().catch(ask).catch(ask);
    if (status !== 200 || !body) throw new Error(`the event stream got the status ${status}`);
    const [reader, decoder] = [body.getReader(), new TextDecoder()];
    let partial = '';
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = decoder.decode(chunk.value, { stream: true }).split('\n');
      lines[0] = partial + lines[0];
      partial = lines.pop() as string;
      // A replica puts each frame on one line, and the frames hold all that `id:` does.
      for (const line of lines) if (!signal.aborted && line.startsWith('data:')) this.#pass(line);
    }
  }

  #pass(line: string): void {
    const text = line.slice('data:'.length).trim();
    const frame = parseFrame(text);
    if (!frame) throw new Error('a frame is not JSON');
    this.#hasSpoken = true;
    this.#watchdog.expect(HIDDEN_HEARTBEAT_S, frame.type === 'ping' ? frame.next_bytes : 0);
    this.#listener.frame(frame, text);
  }

  #end(reason: string, isMute?: boolean): void {
    if (this.#request.signal.aborted) return;
    this.close();
    this.#listener.ended(reason, isMute);
  }
}
