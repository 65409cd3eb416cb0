import { Disk } from './disk.ts';
import { Node } from './node.ts';

const WITH_OWN_SHM = 'mount --bind "$0" /dev/shm && exec "$@"';

/** One `lantern serve` process, with its disk. */
export class Replica extends Node {
  readonly peerPort = 7000 + this.index;
  readonly disk = new Disk(this.file('machine'));

  protected command(): [string, ...string[]] {
    const machine = ['--mount', '--propagation=slave', 'sh', '-c', WITH_OWN_SHM];
    const serve = ['serve', '--config', this.file('yaml'), '--replica', this.id];
    const { sharedMemory, data } = this.disk;
    return ['unshare', ...machine, sharedMemory, './lantern', ...serve, '--data', data];
  }
}
