// The suite's side of the protocol in README.md.

import { type ChildProcessByStdio, spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import type { Readable, Writable } from 'node:stream';
import type { TestContext } from 'node:test';
import { ROOT, until } from '../test/cluster.ts';

export interface Settings {
  addresses: string[];
  homes?: Record<string, string[]>;
  token?: string;
  token_file?: string;
  timeout_ms?: number;
  max_pending_bytes?: number;
}

export interface Report {
  id: number;
  type: string;
  topic?: string;
  time?: string;
  seq?: number;
  cursor?: string;
  json?: string;
  reason?: string;
  duplicate?: boolean;
  code?: string;
  head?: number;
  regions?: string[];
  limit?: string;
  token?: string;
}

/** What an adapter has reported for one command. */
export class Reports {
  readonly all: Report[] = [];

  constructor(
    readonly id: number,
    readonly adapter: Adapter,
  ) {}

  async first(): Promise<Report> {
    await this.outline(1);
    return this.all[0] as Report;
  }

  /** Waits for so many reports, and gives all so far in short, as `event 3` or `error forbidden`. */
  async outline(count: number): Promise<string[]> {
    const lines = () => this.all.map(({ type, code, seq }) => `${type} ${code ?? seq}`);
    await until(
      `${count} reports come`,
      () => this.all.length >= count || this.adapter.hasEnded,
    ).catch((error) => Promise.reject(new Error(`${error.message}: ${lines().slice(-5)}`)));
    if (this.all.length < count) throw new Error('the adapter has ended');
    return lines();
  }

  async close(): Promise<void> {
    await this.adapter.send('close', { of: this.id }).first();
  }
}

/** A subscriber and a publisher with the same settings. */
export class Client {
  constructor(readonly troubles: Reports) {}

  subscribe(topic: string, options: object = {}): Reports {
    return this.#send('subscribe', { topic, ...options });
  }

  feed(topic: string, options: object = {}): Reports {
    return this.#send('feed', { topic, ...options });
  }

  watch(topic: string, options: object = {}): Reports {
    return this.#send('watch', { topic, ...options });
  }

  /** With no `json`, it is a reset. */
  publish(topic: string, json?: string | number, options: object = {}): Promise<Report> {
    return this.#send('publish', { topic, json: json?.toString(), ...options }).first();
  }

  revoke(whom: object): Promise<Report> {
    return this.#send('revoke', whom).first();
  }

  /** Resolves once the library has been given every earlier command. */
  async sync(): Promise<void> {
    await this.troubles.adapter.send('close', { of: 0 }).first();
  }

  #send(verb: string, fields: object): Reports {
    return this.troubles.adapter.send(verb, { client: this.troubles.id, ...fields });
  }
}

/** One process, which holds the clients of all the cases that run side by side. */
export class Adapter {
  readonly #process: ChildProcessByStdio<Writable, Readable, null>;
  readonly #reports = new Map<number, Reports>();

  constructor([program, ...args]: string[]) {
    this.#process = spawn(program as string, args, {
      cwd: ROOT,
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    createInterface(this.#process.stdout).on('line', (line) => {
      const report: Report = JSON.parse(line);
      this.#reports.get(report.id)?.all.push(report);
    });
  }

  get hasEnded(): boolean {
    return (this.#process.exitCode ?? this.#process.signalCode) !== null;
  }

  send(verb: string, fields: object): Reports {
    const reports = new Reports(this.#reports.size + 1, this);
    this.#reports.set(reports.id, reports);
    this.#process.stdin.write(`${JSON.stringify({ do: verb, id: reports.id, ...fields })}\n`);
    return reports;
  }

  open(t: TestContext, settings: Settings): Client {
    const troubles = this.send('open', settings);
    t.after(() => troubles.close());
    return new Client(troubles);
  }

  async stop(): Promise<void> {
    if (this.#process.kill('SIGKILL')) await once(this.#process, 'exit');
  }
}

/** Each publish's number, or the code of its error. */
export const outcomes = async (publishes: Promise<Report>[]) =>
  (await Promise.all(publishes)).map(({ code, seq }) => code ?? seq);
