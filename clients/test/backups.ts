import type { Postgres } from './postgres.ts';

type Restore = () => Promise<unknown>;

let count = 0;

function restoreFiles(postgres: Postgres, folder: string): Restore {
  return async () => {
    const data = `restored-${++count}`;
    postgres.run('cp', '-a', folder, data);
    await postgres.stop();
    await postgres.start(data);
  };
}

function dump(postgres: Postgres, ...flags: string[]): string {
  const file = `dump-${++count}`;
  postgres.run('pg_dump', '--format=custom', `--file=${file}`, ...flags, postgres.url);
  return file;
}

const restoreDump = (postgres: Postgres, file: string, ...flags: string[]) =>
  postgres.run('pg_restore', '--exit-on-error', ...flags, '-d', postgres.url, file);

/** Each takes a backup, and returns what restores it. */
export const BACKUPS = {
  async 'a base backup, on the same timeline'(postgres) {
    const folder = `base-${++count}`;
    postgres.run('pg_basebackup', '-d', postgres.url, '-D', folder, '-c', 'fast', '--no-sync');
    return restoreFiles(postgres, folder);
  },

  /** PostgreSQL itself cannot tell this from a clean restart. */
  async 'files that were copied while it was shut down'(postgres) {
    const folder = `cold-${++count}`;
    await postgres.stop();
    postgres.run('cp', '-a', postgres.data, folder);
    await postgres.start();
    return restoreFiles(postgres, folder);
  },

  async 'a dump, with no restart'(postgres) {
    const file = dump(postgres);
    return async () => restoreDump(postgres, file, '--clean', '--if-exists');
  },

  async "a dump that lacks the relay's tables"(postgres) {
    const file = dump(postgres, '--exclude-schema=*_lantern');
    return async () => {
      restoreDump(postgres, file, '--clean', '--if-exists');
      await postgres.pool.query('drop schema if exists public_lantern cascade');
    };
  },
} satisfies Record<string, (postgres: Postgres) => Promise<Restore>>;
