import { once } from 'node:events';
import {
  createServer,
  request as forward,
  type IncomingMessage,
  type ServerResponse,
} from 'node:http';
import type { AddressInfo } from 'node:net';
import { createInterface } from 'node:readline';
import { buffer, text } from 'node:stream/consumers';
import type { TestContext } from 'node:test';
import { gunzipSync } from 'node:zlib';
import { WebSocket, WebSocketServer } from 'ws';
import type { ApiCheck } from './api-files.ts';

/** Stands before a replica, and shows `check` all that passes. Gives its own address. */
export async function startCheckingProxy(t: TestContext, replica: string, check: ApiCheck) {
  const sockets = new WebSocketServer({ noServer: true });
  const server = createServer({ keepAliveTimeout: 0 }, (request, response) => {
    relay(new URL(replica + request.url), request, response, check).catch(() => response.destroy());
  });
  server.on('upgrade', (request, raw, head) => {
    const url = new URL(replica + request.url);
    const far = new WebSocket(url).on('error', () => raw.destroy());
    raw.on('error', () => raw.destroy()).on('close', () => far.terminate());
    far.on('open', () => {
      check.exchange({ method: 'GET', url, status: 101 });
      sockets.handleUpgrade(request, raw, head, (near) => {
        for (const [from, to] of [
          [near, far],
          [far, near],
        ] as const) {
          from.on('close', () => to.close()).on('error', () => to.terminate());
          from.on('message', (frame) => {
            check.frame(from === near ? 'takeRequests' : 'sendOnSocket', String(frame));
            to.send(String(frame));
          });
        }
      });
    });
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => {
    server.close().closeAllConnections();
    for (const socket of sockets.clients) socket.terminate();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function relay(url: URL, from: IncomingMessage, to: ServerResponse, check: ApiCheck) {
  const [{ method = 'GET', headers }, request] = [from, await text(from)];
  const sent = forward(url, { method, headers, agent: false }).on('error', () => to.destroy());
  to.on('close', () => sent.destroy());
  const [answer] = (await once(sent.end(request), 'response')) as [IncomingMessage];
  const [status, type] = [
    answer.statusCode as number,
    answer.headers['content-type']?.split(';')[0],
  ];
  to.writeHead(status, answer.headers);
  const body = type === 'application/json' ? await buffer(answer) : undefined;
  const isZipped = body && answer.headers['content-encoding'] === 'gzip';
  const response = (isZipped ? gunzipSync(body) : body)?.toString();
  check.exchange({ method, url, status, type, request, response });
  if (body) return void to.end(body);
  if (type === 'text/event-stream') {
    createInterface(answer)
      .on('line', (line) => line.startsWith('data:') && check.frame('sendOnStream', line.slice(5)))
      .on('error', () => to.destroy());
  }
  answer.on('error', () => to.destroy()).pipe(to);
}
