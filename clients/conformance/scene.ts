import { mkdtempSync, renameSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { signToken } from '../test/cluster.ts';
import type { Client, Settings } from './adapter.ts';
import type { ScriptedServer } from './scripted-server.ts';

export interface Scene {
  t: TestContext;
  server: ScriptedServer;
  /** A client of the library under test, with the server's addresses unless others are given. */
  open(settings?: Partial<Settings>): Client;
  /** The same in a process of its own, for a case that may block the process. */
  openAlone(): Client;
}

export type Cases = Record<string, (scene: Scene) => Promise<void>>;

export const PROJECT = 'lisbon/acme';
export const TOPIC = `${PROJECT}/board`;

/** The file that a client's token function reads. */
export class TokenFile {
  readonly path: string;
  token = '';
  #count = 0;

  constructor(t: TestContext) {
    const folder = mkdtempSync(join(tmpdir(), 'lantern-token-'));
    t.after(() => rmSync(folder, { recursive: true }));
    this.path = join(folder, 'token');
  }

  renew(): this {
    this.token = signToken('secret', 3_600, { jti: ++this.#count });
    writeFileSync(`${this.path}.new`, this.token);
    renameSync(`${this.path}.new`, this.path);
    return this;
  }
}
