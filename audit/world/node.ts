import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import {
  closeSync,
  existsSync,
  openSync,
  readdirSync,
  readFileSync,
  renameSync,
  writeFileSync,
} from 'node:fs';
import { readlink } from 'node:fs/promises';
import { join } from 'node:path';
import { request } from '../clients/http.ts';
import { FIRST_PLAIN_PORT } from '../clients/transport.ts';
import { note, now, type Run, type Span } from '../record.ts';
import { eventually } from '../wait.ts';
import type { Blueprint } from './blueprint.ts';

export const SMALL_JVM = '-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2';
const NEVER = Number.MAX_SAFE_INTEGER;

/** How long a cluster may take to recover before it counts as stuck. No promise names a time. */
export const PATIENCE_MS = 90_000;

export function fakeTimeLibrary(): string {
  const found = ['.', ...readdirSync('/usr/lib')]
    .map((folder) => join('/usr/lib', folder, 'faketime/libfaketimeMT.so.1'))
    .find(existsSync);
  if (!found) throw new Error('libfaketime is missing: sudo apt install libfaketime');
  return found;
}

/** One process that serves clients, with its wall clock. */
export abstract class Node {
  readonly clientPort: number;
  readonly adminPort: number;
  #process?: ChildProcess;
  #absence?: Span;

  constructor(
    readonly id: string,
    readonly region: string,
    readonly index: number,
    private readonly folder: string,
    private readonly run: Run,
    private readonly blueprint: Blueprint,
    private readonly onStart: (pid: number) => void,
  ) {
    this.clientPort = 8000 + index;
    this.adminPort = FIRST_PLAIN_PORT + index;
    this.shiftClock(0);
  }

  protected abstract command(): [string, ...string[]];

  file(ending: string): string {
    return join(this.folder, `${this.id}.${ending}`);
  }

  /** Whether it holds a file of that name open, even one that it has unlinked. */
  async hasOpen(name: string): Promise<boolean> {
    if (!this.#process) return false;
    const folder = `/proc/${this.#process.pid}/fd`;
    // A descriptor may close while they are listed.
    const targets = readdirSync(folder).map((fd) => readlink(join(folder, fd)).catch(() => ''));
    return (await Promise.all(targets)).some((path) =>
      path.replace(' (deleted)', '').endsWith(`/${name}`),
    );
  }

  start(...options: string[]): void {
    if (this.#process) return;
    this.leave();
    const log = openSync(this.file('log'), 'a');
    const [program, ...words] = this.command();
    const child = spawn(program, [...words, ...options], {
      stdio: ['ignore', log, log],
      env: {
        ...process.env,
        CACHE_DIRECTORY: this.folder,
        LANTERN_FORM: '1',
        JAVA_OPTS: process.env.JAVA_OPTS ?? `-Xmx${this.blueprint.heapMib}m ${SMALL_JVM}`,
        LD_PRELOAD: fakeTimeLibrary(),
        FAKETIME_TIMESTAMP_FILE: this.file('clock'),
        [this.blueprint.hasExactClocks ? 'FAKETIME_NO_CACHE' : 'FAKETIME_CACHE_DURATION']: '1',
        FAKETIME_DONT_FAKE_MONOTONIC: '1',
        FAKETIME_FORCE_MONOTONIC_FIX: '0', // Its default makes the JVM's timed waits spin.
        FAKETIME_DISABLE_SHM: '1',
        NO_FAKE_STAT: '1',
      },
    });
    closeSync(log);
    this.#process = child;
    this.onStart(child.pid ?? 0);
    child.on('exit', (code, signal) => {
      if (this.#process !== child) return;
      note(this.run, 'recovery', `${this.id} keeps running`, 'running', `exit ${code ?? signal}`);
      this.#process = undefined;
      this.leave();
    });
  }

  /** Returns the exit code. */
  async end(signal: 'SIGKILL' | 'SIGTERM'): Promise<number | null> {
    const child = this.#process;
    if (!child) return null;
    this.leave();
    this.#process = undefined;
    child.kill(signal);
    const [code] = await once(child, 'exit');
    return code;
  }

  pause(): void {
    this.leave();
    this.#process?.kill('SIGSTOP');
  }

  resume(): void {
    this.#process?.kill('SIGCONT');
  }

  shiftClock(seconds: number): void {
    writeFileSync(this.file('next'), `${seconds < 0 ? '' : '+'}${seconds}\n`);
    renameSync(this.file('next'), this.file('clock'));
  }

  /** From now until `rejoin`, clients may get no answer from it. */
  leave(): void {
    if (this.#absence) return;
    this.#absence = { what: 'away', replicas: [this.id], at: now(), until: NEVER };
    this.run.spans.push(this.#absence);
  }

  /** Starts or wakes it if need be, and returns whether it became ready. */
  async rejoin(limitMs = PATIENCE_MS): Promise<boolean> {
    this.start();
    this.resume();
    // One that has just woken may answer 200 before it has noticed how far behind it is.
    const isReady = async () => (await this.readiness()) === 200;
    const hasSettled = async () => !this.#process || ((await isReady()) && (await isReady()));
    if (!(await eventually(limitMs, hasSettled)) || !this.#process) return false;
    if (this.#absence) this.#absence.until = now();
    this.#absence = undefined;
    return true;
  }

  /** Gives a way to read the lines that it logs from now on. Their own times follow its wall clock. */
  followLog(): () => string[] {
    const read = () => readFileSync(this.file('log'), 'utf8');
    const start = read().length;
    return () => read().slice(start).split('\n');
  }

  async readiness(): Promise<number> {
    return (await request(this.adminPort, '/readyz')).status;
  }

  /** Reads the metrics once, and gives a way to sum the series of a name that have some label. */
  async metrics(): Promise<(name: string, label?: string) => number> {
    const { status, text } = await request(this.adminPort, '/metrics');
    const lines = text.split('\n');
    return (name, label = '') =>
      lines
        .filter((line) => line.split(/[{ ]/, 1)[0] === name && line.includes(label))
        .map((line) => Number(line.slice(line.lastIndexOf(' ')).replace('Inf', 'Infinity')))
        .reduce((sum, value) => sum + value, status === 200 ? 0 : Number.NaN);
  }
}
