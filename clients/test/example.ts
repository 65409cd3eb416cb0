import { spawn } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import type { Page } from 'playwright-core';
import { answers, Cluster, end, freePort, LAUNCHER, ROOT, until } from './cluster.ts';
import { tokenOf } from './people.ts';
import { Postgres } from './postgres.ts';
import { launchChromium } from './web.ts';

export const card = (page: Page, column: string, name: string) =>
  page.getByRole('group', { name: column }).getByRole('button', { name });

/** Runs the example app, with all that it needs. It uses the last of the regions. */
export async function startExample(t: TestContext, regions: string[], replicas: number) {
  const [cluster, postgres, browser, port] = await Promise.all([
    Cluster.start('--regions', regions.join(), '--replicas', `${replicas}`, '--auth'),
    Postgres.create(),
    launchChromium(t),
    freePort(),
  ]);
  await postgres.pool.query(readFileSync(join(ROOT, 'examples/board/schema.sql'), 'utf8'));
  const site = `http://127.0.0.1:${port}`;
  const env = {
    ...process.env,
    DATABASE_URL: postgres.url,
    LANTERN_URL: cluster.addresses(`${regions.at(-1)}`).join(),
    LANTERN_SECRET_FILE: join(cluster.folder, 'dev', 'jwt.key'),
    LANTERN_TOKEN: tokenOf(cluster, {
      subscribe: ['*'],
      publish: ['*'],
      reset: ['*'],
      revoke: true,
    }),
    PORT: `${port}`,
  };
  const spawnServer = (...nodeFlags: string[]) =>
    spawn('node', ['--import=tsx', ...nodeFlags, 'examples/board/server.ts'], {
      env,
      cwd: ROOT,
      stdio: 'ignore',
    });
  const answering = () => until('the app answers', () => answers(`${site}/board`));
  const relay = spawn(LAUNCHER, ['outbox'], { env, cwd: cluster.folder, stdio: 'ignore' });
  let server = spawnServer();
  t.after(async () => {
    await Promise.all([end(relay), end(server)]);
    await Promise.all([cluster.stop(), postgres.remove()]);
  });
  await answering();
  const restartServer = async (...nodeFlags: string[]) => {
    await end(server);
    server = spawnServer(...nodeFlags);
    await answering();
    return server;
  };
  return { cluster, postgres, browser, site, restartServer };
}
