// nginx and HAProxy, with the files in deploy/proxies and other ports, and a tenth of the connections.

import { spawn } from 'node:child_process';
import { chmodSync, mkdtempSync, readFileSync, writeFileSync } from 'node:fs';
import { connect } from 'node:net';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { end, freePort, type Replica, ROOT, until } from './cluster.ts';

export const PROXIES = ['nginx', 'haproxy'] as const;

/** For each HAProxy's URL, what starts a new process to take over from it. */
export const reloads = new Map<string, () => void>();

/** With `pems`, the files that the config names, it speaks TLS on both sides. Returns its URL. */
export async function startProxy(
  t: TestContext,
  program: (typeof PROXIES)[number],
  parent: string,
  replicas: Pick<Replica, 'client' | 'admin'>[],
  pems?: Record<string, string>,
): Promise<string> {
  const folder = mkdtempSync(join(parent, `${program}-`));
  // Started by root, nginx buffers large requests here as another user.
  for (const path of [parent, folder]) chmodSync(path, 0o711);
  for (const [name, text] of Object.entries(pems ?? {})) writeFileSync(join(folder, name), text);
  const port = await freePort();
  const name = program === 'nginx' ? 'nginx.conf' : 'haproxy.cfg';
  let config = readFileSync(join(ROOT, 'deploy/proxies', name), 'utf8')
    .replace(/^ *server .*:808(\d)\b.*\n/gm, (line, index) => (replicas[index] ? line : ''))
    .replace(/(127\.0\.0\.1:808|\b940)(\d)\b/g, (_, kind, index) => {
      const { client = '', admin = '' } = replicas[index] ?? {};
      return kind === '940' ? new URL(admin).port : new URL(client).host;
    })
    .replace(/:?8443/, `127.0.0.1:${port}`)
    .replaceAll(':8444', `:${await freePort()}`)
    .replace(/(maxconn| ge) (\d+)/g, (_, limit, most) => `${limit} ${most / 10}`);
  if (!pems) {
    config = config
      .replace(/^ *(ssl_|proxy_ssl_|default-server ssl).*$| ssl (http2|crt.*)/gm, '')
      .replaceAll('https:', 'http:');
  }
  if (program === 'nginx') {
    const paths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(
      (use) => `${use}_temp_path ${use};`,
    );
    config = `daemon off; pid nginx.pid; error_log error.log; events { worker_connections 768; } http { ${paths.join(' ')}\n${config} }`;
  }
  writeFileSync(join(folder, name), config);
  const options =
    program === 'nginx' ? ['-p', folder, '-e', 'error.log', '-c'] : ['-q', '-db', '-f'];
  const proxy = spawn(program, [...options, join(folder, name)], { stdio: 'inherit' });
  t.after(() => end(proxy));
  const url = `${pems ? 'https' : 'http'}://127.0.0.1:${port}`;
  if (program === 'haproxy') {
    reloads.set(url, () => {
      const next = spawn(program, [...options, join(folder, name), '-sf', `${proxy.pid}`]);
      t.after(() => end(next));
    });
  }
  await until(`${program} listens`, () => listens(port));
  return url;
}

const listens = (port: number) =>
  new Promise((resolve) => {
    const socket = connect(port, '127.0.0.1', () => resolve(socket.destroy()));
    socket.on('error', () => resolve(false));
  });
