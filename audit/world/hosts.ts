import { readFileSync, writeFileSync } from 'node:fs';
import { exec } from './disk.ts';
import type { Replica } from './replica.ts';

export const hostName = ({ id }: Replica) => `${id}.audit.test`;

/** The part's own /etc/hosts, which gives each replica a loopback address of its own. */
export class Hosts {
  readonly #machineLines = readFileSync('/etc/hosts', 'utf8');
  readonly #addresses = new Map<string, string>();
  #lastOctet = 100;

  constructor(private readonly file: string) {}

  async open(replicas: Replica[]): Promise<void> {
    writeFileSync(this.file, '');
    for (const replica of replicas) this.move(replica);
    await exec('mount', ['--bind', this.file, '/etc/hosts']);
  }

  /** Points its name at an address that was never used, and returns that. */
  move(replica: Replica): string {
    const fresh = `127.0.1.${this.#lastOctet++}`;
    this.#addresses.set(hostName(replica), fresh);
    const lines = [...this.#addresses].map(([name, address]) => `${address} ${name}\n`);
    // In place, since the mount follows the file and not its name. The length never shrinks.
    writeFileSync(this.file, `${this.#machineLines}\n${lines.join('')}`, { flag: 'r+' });
    return fresh;
  }
}
