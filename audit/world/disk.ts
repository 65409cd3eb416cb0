import { execFile } from 'node:child_process';
import { mkdir, open, readdir, rename, rm, stat, statfs, truncate } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';
import type { Random } from '../random.ts';

export const exec = promisify(execFile);
export const ANY_FILE = /./;

/** A replica's own ext4 file system and /dev/shm. The device is memory, so no other load slows it. */
export class Disk {
  readonly data: string;
  readonly sharedMemory: string;
  readonly #volume: string;
  readonly #device: string;
  readonly #copy: string;
  readonly #markerCopy: string;

  constructor(private readonly folder: string) {
    this.#volume = join(folder, 'volume');
    this.#device = join(folder, 'device');
    this.#copy = join(folder, 'copy');
    this.#markerCopy = join(folder, 'shm-copy');
    this.data = join(this.#volume, 'data');
    this.sharedMemory = join(folder, 'shm');
  }

  async mount(): Promise<void> {
    await mkdir(this.folder, { recursive: true });
    await exec('mount', ['-t', 'tmpfs', 'machine', this.folder]);
    await mkdir(this.sharedMemory);
    await mkdir(this.#volume);
    await exec('mkfs.ext4', ['-q', '-m0', '-b4096', this.#device, '640m']);
    await this.#mountVolume();
  }

  async unmount(): Promise<void> {
    await exec('umount', ['--recursive', '--lazy', this.folder]);
  }

  /** Drops whatever has not reached the device, and all that was in memory. */
  async losePower(): Promise<void> {
    // The path exists only inside this machine's own tmpfs, so it can name no other file system.
    await exec('xfs_io', ['-x', '-c', 'shutdown', this.#volume]);
    await exec('umount', [this.#volume]);
    // While any namespace still holds the dead file system, the same device would mount that again.
    await exec('cp', ['--sparse=always', this.#device, `${this.#device}.new`]);
    await rename(`${this.#device}.new`, this.#device);
    await this.#mountVolume();
    for (const name of await readdir(this.sharedMemory)) await rm(join(this.sharedMemory, name));
  }

  async empty(): Promise<void> {
    await rm(this.data, { recursive: true, force: true });
  }

  async keepCopy(): Promise<void> {
    await exec('rm', ['-rf', this.#copy, this.#markerCopy]);
    await exec('cp', ['-a', this.data, this.#copy]);
    await exec('cp', ['-a', this.sharedMemory, this.#markerCopy]);
  }

  async restoreCopy(): Promise<void> {
    await this.empty();
    await exec('cp', ['-a', this.#copy, this.data]);
  }

  /** In place, so that a marker that is still there keeps its inode. */
  async restoreMarker(): Promise<void> {
    await exec('cp', ['-aT', this.#markerCopy, this.sharedMemory]);
  }

  /** Every write waits, in a sleep that no signal ends, until `meanwhile` is over. */
  async hang(meanwhile: () => Promise<unknown>): Promise<void> {
    await exec('fsfreeze', ['--freeze', this.#volume]);
    await meanwhile().finally(() => exec('fsfreeze', ['--unfreeze', this.#volume]));
  }

  async flipBits(random: Random, among = ANY_FILE): Promise<void> {
    for (const { path, size } of await this.#someFiles(random, among)) {
      const file = await open(path, 'r+').catch(() => undefined);
      if (!file) continue; // A running replica has deleted it.
      for (let flips = random.between(1, 4); flips > 0; flips--) {
        const position = random.between(0, size - 1);
        const { buffer } = await file.read(Buffer.alloc(1), 0, 1, position);
        await file.write(
          Buffer.of(buffer.readUInt8() ^ (1 << random.between(0, 7))),
          0,
          1,
          position,
        );
      }
      await file.close();
    }
  }

  async truncateFiles(random: Random, among: RegExp): Promise<void> {
    for (const { path, size } of await this.#someFiles(random, among)) {
      await truncate(path, random.between(0, size - 1));
    }
  }

  async deleteFiles(random: Random, among: RegExp): Promise<void> {
    for (const { path } of await this.#someFiles(random, among)) await rm(path);
  }

  async fill(): Promise<void> {
    const { bavail, bsize } = await statfs(this.#volume);
    const ballast = join(this.#volume, 'ballast');
    await exec('fallocate', ['--length', `${bavail * bsize - (4 << 20)}`, ballast]);
    // The rest is written until it fails, since the replica is writing too.
    await exec('dd', [
      'if=/dev/zero',
      `of=${ballast}`,
      'oflag=append',
      'conv=notrunc',
      'bs=64k',
    ]).catch(() => undefined);
  }

  async makeRoom(): Promise<void> {
    await rm(join(this.#volume, 'ballast'));
    await this.settle();
  }

  /** Syncs what the audit itself changed, so that no later loss of power undoes it. */
  async settle(): Promise<void> {
    await exec('sync', ['--file-system', this.#volume]);
  }

  async #mountVolume(): Promise<void> {
    await exec('mount', ['-o', 'loop,noauto_da_alloc', this.#device, this.#volume]);
  }

  /** About half the files. One identity is spared: a folder with neither is rightly refused. */
  async #someFiles(random: Random, among: RegExp): Promise<{ path: string; size: number }[]> {
    const files = [];
    const names = await readdir(this.data, { recursive: true });
    for (const name of names.filter((other) => among.test(other)).sort()) {
      const path = join(this.data, name);
      const found = await stat(path).catch(() => undefined);
      if (found?.isFile() && found.size > 0 && !name.endsWith('identity-b') && random.percent(50)) {
        files.push({ path, size: found.size });
      }
    }
    return files;
  }
}
