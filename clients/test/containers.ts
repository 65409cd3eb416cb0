// Runs what a deployment's files describe, with no container engine. A container becomes a process
// with a loopback address of its own, a folder for each mount, and a hosts file in place of DNS.

import { type ChildProcess, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { appendFileSync, mkdirSync, mkdtempSync, renameSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import type { TestContext } from 'node:test';
import { end, ROOT } from './cluster.ts';

const MOUNTS = /(?<![\w/.])\/(data|guard|keys|etc\/lantern|tmp\/stop-now)\b/g;

export class Containers {
  readonly folder = mkdtempSync(join(tmpdir(), 'lantern-containers-'));
  readonly #subnet = `127.${randomInt(1, 255)}.${randomInt(256)}`;
  readonly #addresses = new Map<string, string>();
  readonly #processes: ChildProcess[] = [];

  constructor(t: TestContext) {
    t.after(async () => {
      await Promise.all(this.#processes.map((process) => end(process, 'SIGKILL')));
      rmSync(this.folder, { recursive: true });
    });
  }

  /** From now on the name resolves, in every container. */
  address(host: string): string {
    const known = this.#addresses.get(host);
    if (known) return known;
    const address = `${this.#subnet}.${this.#addresses.size + 1}`;
    this.#addresses.set(host, address);
    appendFileSync(join(this.folder, 'hosts'), `${address} ${host}\n`);
    return address;
  }

  write(host: string, path: string, text: string): void {
    const file = join(this.folder, host, path);
    mkdirSync(dirname(file), { recursive: true });
    writeFileSync(`${file}.new`, text);
    renameSync(`${file}.new`, file);
  }

  run(host: string, words: string[], variables: Record<string, string>) {
    const inside = (text: string) =>
      text
        .replace(MOUNTS, (mount) => join(this.folder, host, mount))
        .replace(/0\.0\.0\.0|(?<=\/dev\/tcp\/)127\.0\.0\.1/g, this.address(host));
    const env: NodeJS.ProcessEnv = { ...process.env, PATH: `${ROOT}:${process.env.PATH}` };
    for (const [name, value] of Object.entries(variables)) env[name] = inside(value);
    env.JAVA_OPTS = `${variables.JAVA_OPTS ?? ''} -Xmx256m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=${this.folder}/hosts`;
    mkdirSync(inside('/guard'), { recursive: true });

    const [program, ...args] = words.map(inside);
    const child = spawn(program as string, args, { env, stdio: ['ignore', 'pipe', 'pipe'] });
    this.#processes.push(child);
    let printed = '';
    for (const stream of [child.stdout, child.stderr]) {
      stream.on('data', (text) => {
        printed += text;
      });
    }
    const closed = once(child, 'close');
    return {
      child,
      lastWords: () => printed.slice(-2000),
      /** What it printed. It rejects unless the program succeeds. */
      async output(): Promise<string> {
        if ((await closed)[0] !== 0) throw new Error(`${words.join(' ')} failed: ${printed}`);
        return printed;
      },
    };
  }
}
