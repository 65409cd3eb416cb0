import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import WebSocket from 'ws';
import { type Cluster, ROOT, signToken } from './cluster.ts';
import { output } from './programs.ts';

/** A token that was issued a minute ago, for a cluster that was started with `--auth`. */
export function tokenOf(cluster: Cluster, lantern: object, claims: object = {}): string {
  const secret = readFileSync(join(cluster.folder, 'dev', 'jwt.key'), 'utf8').replace(/\n$/, '');
  return signToken(secret, 3600, { iat: Math.floor(Date.now() / 1000) - 60, lantern, ...claims });
}

/** What a script of the docs prints, with that token in its environment. */
export function runExample(cluster: Cluster, page: string, name: string, token: string) {
  const program = name.endsWith('.sh')
    ? ['sh', '-c']
    : ['node', '--import=tsx', '--input-type=module', '--eval'];
  return output(ROOT, 'env', [`LANTERN_TOKEN=${token}`, ...program, cluster.example(page, name)]);
}

/** A WebSocket with no client library, which keeps all that it is sent. */
export class RawSocket {
  // biome-ignore lint/suspicious/noExplicitAny: tests look at any field.
  readonly frames: any[] = [];
  readonly socket: WebSocket;
  closedWith: string | undefined;

  constructor(t: TestContext, address: string, token: string, ...requests: object[]) {
    this.socket = new WebSocket(`${address.replace('http', 'ws')}/v1/ws`)
      .on('open', () => this.send({ type: 'auth', token }, ...requests))
      .on('message', (data) => this.frames.push(JSON.parse(`${data}`)))
      .on('error', () => {})
      .on('close', (code, reason) => {
        this.closedWith = `${code} ${reason}`;
      });
    t.after(() => this.socket.terminate());
  }

  send(...requests: object[]): void {
    for (const request of requests) this.socket.send(JSON.stringify(request));
  }

  all(type: string) {
    return this.frames.filter((frame) => frame.type === type);
  }
}
