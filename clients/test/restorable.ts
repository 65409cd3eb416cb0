// Block snapshots of a dev cluster's machines: each data folder, and the system disk.

import { createHash } from 'node:crypto';
import { cpSync, linkSync, mkdtempSync, readdirSync, realpathSync, rmSync } from 'node:fs';
import { basename, join } from 'node:path';
import { Cluster, until } from './cluster.ts';

/** A file that proves by its inode that its folder is no copy. A block snapshot keeps inodes. */
const isStamp = (path: string) => /^origin-[^.]+$/.test(basename(path));

/** A cluster whose machines can all lose power, and go back in time. */
export class RestorableCluster {
  private constructor(readonly cluster: Cluster) {}

  static async start(...flags: string[]): Promise<RestorableCluster> {
    return new RestorableCluster(await Cluster.start(...flags));
  }

  /** Kills every process, and empties the machines' memory. */
  async powerOff(): Promise<void> {
    for (const { id } of this.cluster.replicas) await this.cluster.control('kill', id);
    for (const id of this.#replicas()) {
      rmSync(markerOf(join(this.#data, id), id), { force: true });
    }
  }

  async powerOn(): Promise<void> {
    const { replicas } = this.cluster;
    await Promise.all(replicas.map(({ id }) => this.cluster.restart(id)));
    await until('the home takes publishes', async () => {
      const body = JSON.stringify({ topic: 'lisbon/probe', data: 0 });
      return (await fetch(`${replicas[0]?.client}/v1/publish`, { method: 'POST', body })).ok;
    });
  }

  /** Call it, and the function that it returns, while the power is off. */
  snapshot(): () => void {
    const image = mkdtempSync(join(this.cluster.folder, 'snapshot-'));
    const rollbackGuards = join(this.cluster.folder, 'dev', 'odometers');
    const disks = [...this.#replicas().map((id) => join(this.#data, id)), rollbackGuards];
    for (const disk of disks) copyBlocks(disk, join(image, basename(disk)));
    return () => {
      for (const disk of disks) {
        rmSync(disk, { recursive: true });
        copyBlocks(join(image, basename(disk)), disk);
      }
    };
  }

  async stop(): Promise<void> {
    await this.powerOff();
    await this.cluster.stop();
  }

  get #data(): string {
    return realpathSync(join(this.cluster.folder, 'dev', 'data'));
  }

  #replicas(): string[] {
    return this.cluster.replicas.map(({ id }) => id).filter((id) => !id.includes('gateway'));
  }
}

function copyBlocks(from: string, to: string): void {
  cpSync(from, to, { recursive: true, filter: (path) => !isStamp(path) });
  for (const path of readdirSync(from, { recursive: true, encoding: 'utf8' }).filter(isStamp)) {
    linkSync(join(from, path), join(to, path));
  }
}

/** The file in memory by which a replica tells a restart from a reboot. Its name is a UUID. */
function markerOf(folder: string, id: string): string {
  const hash = createHash('md5').update(`${folder}\n${id}`).digest();
  hash.writeUInt8((hash.readUInt8(6) & 0x0f) | 0x30, 6);
  hash.writeUInt8((hash.readUInt8(8) & 0x3f) | 0x80, 8);
  const uuid = hash.toString('hex').replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
  return `/dev/shm/lantern-${uuid}`;
}
