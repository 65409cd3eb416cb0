import type { IncomingMessage } from 'node:http';
import WebSocket from 'ws';
import { type Connection, type Frame, NOT_JSON, now } from '../record.ts';
import { digestsIn } from './data.ts';
import { transportTo } from './transport.ts';

export interface Stream {
  /** Resolves with the close code, or 0 if there was none. */
  closed: Promise<number>;
  /** Resolves with the time at which its first requests were written, if they ever are. */
  asked: Promise<number>;
  setReading(isReading: boolean): void;
  close(): void;
}

type Asks = Connection['asks'];
type Listener = (frame: Frame) => void;

function parseOrNote(text: string) {
  try {
    return JSON.parse(text);
  } catch {
    return { type: 'error', error: NOT_JSON };
  }
}

function parseFrame(text: string, id?: string): Frame {
  const { data: _data, message: _message, ...frame } = parseOrNote(text);
  if (frame.type === 'event') frame.digest = digestsIn(text)[0] ?? 'unreadable';
  return Object.assign(frame, { at: now(), id });
}

/** Sends the messages as soon as it is open. */
export function openSocket(
  port: number,
  messages: object[],
  listener: Listener,
  headers: Record<string, string> = {},
  perMessageDeflate = true,
): Stream & { send(message: object): void } {
  const { scheme, trust } = transportTo(port);
  const socket = new WebSocket(`${scheme}://127.0.0.1:${port}/v1/ws`, {
    headers,
    perMessageDeflate,
    ...trust,
  });
  const send = (message: object) => socket.send(JSON.stringify(message));
  socket.on('open', () => messages.forEach(send));
  socket.on('message', (text) => listener(parseFrame(text.toString())));
  socket.on('error', () => socket.terminate());
  return {
    closed: new Promise((resolve) => socket.on('close', resolve)),
    asked: new Promise((resolve) => socket.on('open', () => resolve(now()))),
    setReading: (isReading) => {
      if (!isReading) socket.pause();
      // Resuming one that never opened would throw.
      else if (socket.isPaused) socket.resume();
    },
    close: () => socket.terminate(),
    send,
  };
}

/** Resumes as a browser does: the URL keeps its first cursors, and the header has the latest. */
export function openEvents(port: number, asks: Asks, token: string, listener: Listener): Stream {
  const query = new URLSearchParams(asks.map(({ topic }) => ['topic', topic]));
  query.set('access_token', token);
  const headers: Record<string, string> = {};
  if (asks.every(({ cursor }) => cursor)) {
    query.set('cursor', asks.map(() => '0').join());
    const id = asks.map(({ cursor }) => cursor).join();
    if (id !== query.get('cursor')) headers['last-event-id'] = id;
  }

  let body: IncomingMessage | undefined;
  let unread = '';
  let id: string | undefined;
  const read = (chunk: string) => {
    const blocks = (unread + chunk).split('\n\n');
    unread = blocks.pop() ?? '';
    for (const block of blocks) {
      id = /^id: ?(.*)$/m.exec(block)?.[1] ?? id;
      const data = /^data: ?(.*)$/m.exec(block)?.[1];
      if (data) listener(parseFrame(data, id));
    }
  };
  const path = `/v1/events?${query}`;
  const { send, trust } = transportTo(port);
  const call = send({ host: '127.0.0.1', port, path, headers, agent: false, ...trust }).end();
  const closed = new Promise<number>((resolve) => {
    call.on('error', () => resolve(0));
    call.on('response', (response) => {
      body = response.setEncoding('utf8').on('data', read);
      response.on('error', () => resolve(0)).on('close', () => resolve(0));
      if (response.statusCode !== 200) {
        listener({ type: 'error', error: `status ${response.statusCode}`, at: now() });
      }
    });
  });
  return {
    closed,
    asked: new Promise((resolve) => call.on('finish', () => resolve(now()))),
    setReading: (isReading) => (isReading ? body?.resume() : body?.pause()),
    close: () => call.destroy(),
  };
}
