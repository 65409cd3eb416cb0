import { connect, type Socket } from 'node:net';
import { Duplex } from 'node:stream';
import tls from 'node:tls';
import { OTHER_TOKEN } from '../clients/tokens.ts';
import { transportTo } from '../clients/transport.ts';

/** Opens a socket, sends half of something that is within a socket's limits, and says when it has. */
export type Half = (port: number, onSent: () => void) => Socket;

const KIB = 1024;

const head = (line: string, ...headers: string[]) =>
  [`${line} HTTP/1.1`, 'Host: 127.0.0.1', ...headers, '', ''].join('\r\n');
const BEARER = `Authorization: Bearer ${OTHER_TOKEN}`;
const REQUEST = head('GET /v1/history?topic=lisbon/probe/a', BEARER);
const ENDLESS_HEAD = head(
  `GET /v1/history?topic=${'a'.repeat(30 * KIB)}`,
  `Padding: ${'b'.repeat(30 * KIB)}`,
).trimEnd();
const UPGRADE = head(
  'GET /v1/ws',
  BEARER,
  'Connection: Upgrade',
  'Upgrade: websocket',
  'Sec-WebSocket-Version: 13',
  'Sec-WebSocket-Key: bGFudGVybiBhdWRpdCBrZXk=',
);

const publish = (length: number, sent: number) =>
  head('POST /v1/publish', BEARER, `Content-Length: ${length}`) +
  '{"topic":"lisbon/probe/a","data":"'.padEnd(sent, 'x');

/** A WebSocket frame with a mask of zeros, of which only `sent` bytes of payload are there. */
const frame = (firstByte: number, length: number, sent = length) =>
  Buffer.concat([
    Buffer.of(firstByte, 0x80 | 126, length >> 8, length & 255, 0, 0, 0, 0),
    Buffer.alloc(sent, ' '),
  ]);

/** 15 KiB of a TLS record of 16. */
const record = (startHex: string) => Buffer.concat([Buffer.from(startHex, 'hex')], 15 * KIB);

/** Sends the bytes at once, or as soon as an opening has been answered. */
function sending(bytes: string | Buffer, opening?: string): Half {
  return (port, onSent) => {
    const send = () => {
      socket.write(bytes);
      onSent();
    };
    const socket: Socket = transportTo(port).connect(port, () =>
      opening ? socket.once('data', send).write(opening) : send(),
    );
    return socket;
  };
}

export const HALVES: Record<string, Half> = {
  'a first request': sending(ENDLESS_HEAD),
  'a second request': sending(ENDLESS_HEAD, REQUEST),
  "a large publish's body": sending(publish(128 * KIB, 64 * KIB)),
  "a small publish's body": sending(publish(8 * KIB, 6 * KIB)),
  'a WebSocket frame': sending(frame(0x81, 32 * KIB, 31 * KIB), UPGRADE),
  'a WebSocket message in fragments': sending(
    Buffer.concat([frame(0x01, 16 * KIB), frame(0x00, 16 * KIB, 15 * KIB)]),
    UPGRADE,
  ),
};

export const TLS_HALVES: Record<string, Half> = {
  'a TLS handshake'(port, onSent) {
    const socket = connect(port, '127.0.0.1').once('data', onSent);
    const deaf = new Duplex({ read() {}, write: (hello, _, done) => socket.write(hello, done) });
    const client = tls
      .connect({ socket: deaf, ...transportTo(port).trust })
      .on('error', () => socket.destroy());
    return socket.on('close', () => client.destroy());
  },
  'a TLS record'(port, onSent) {
    const socket = connect(port, '127.0.0.1').on('error', () => client.destroy());
    const client = tls.connect({ socket, host: '127.0.0.1', ...transportTo(port).trust }, () =>
      client.write(UPGRADE),
    );
    return client.once('data', () => socket.write(record('1703034000'), onSent));
  },
  'a ClientHello'(port, onSent) {
    const socket = connect(port, '127.0.0.1', () =>
      socket.write(record('160301400001003ffc0303'), onSent),
    );
    return socket;
  },
};

const page = (topic: string) =>
  head(`GET /v1/history?topic=${encodeURI(topic)}&cursor=0&limit=1000`, BEARER);

/** Whole requests, where the half that is missing is reading the answer. */
export const UNREAD: Record<string, Half> = {
  'a large page': sending(page('lisbon/large/1')),
  '8 pipelined pages': sending(page('lisbon/bôard/1').repeat(8)),
  '128 pipelined pages': sending(page('lisbon/bôard/1').repeat(128)),
};
