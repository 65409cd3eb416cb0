import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { chmodSync, mkdtempSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { chromium } from 'playwright-core';
import { answers, type Cluster, end, freePort, until } from './cluster.ts';

/** The Chromium named by `CHROMIUM`, or else the one on the PATH. */
export async function launchChromium(t: TestContext) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim();
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  return browser;
}

/** The application's own web server, on another origin than any replica. */
export async function serveSite(t: TestContext, files: Record<string, () => string>) {
  const server = createServer(({ url = '' }, response) => {
    const file = files[url];
    response.writeHead(file ? 200 : 404, {
      'content-type': url.endsWith('js') ? 'text/javascript' : 'text/html',
    });
    response.end(file?.());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** nginx in front of one region, with the settings that the docs give and no others. */
export async function startNginx(t: TestContext, cluster: Cluster, region: string) {
  const folder = mkdtempSync(join(cluster.folder, 'nginx-'));
  // Started by root, nginx buffers large requests here as another user.
  for (const path of [cluster.folder, folder]) chmodSync(path, 0o711);
  const host = `127.0.0.1:${await freePort()}`;
  const upstreams = cluster.addresses(region).map((address) => new URL(address).host);
  const site = cluster
    .example('client.md', 'lantern.conf')
    .replace(/server [\d.:]+;/g, () => `server ${upstreams.pop()};`)
    .replace('127.0.0.1:8080', host);
  const paths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(
    (use) => `${use}_temp_path ${use};`,
  );
  writeFileSync(
    join(folder, 'nginx.conf'),
    `daemon off; pid nginx.pid; events {} http { ${paths.join(' ')} ${site} }`,
  );
  const nginx = spawn('nginx', ['-p', folder, '-c', 'nginx.conf', '-e', 'error.log'], {
    stdio: 'inherit',
  });
  t.after(() => end(nginx));
  await until('nginx answers', () => answers(`http://${host}/v1/client.js`));
  return `http://${host}`;
}
