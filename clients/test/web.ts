import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { chromium, type LaunchOptions } from 'playwright-core';
import { end } from './cluster.ts';

/** The Chromium named by `CHROMIUM`, or else the one on the PATH. */
export async function launchChromium(t: TestContext, options: LaunchOptions = {}) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim();
  const browser = await chromium.launch({ ...options, executablePath });
  t.after(() => browser.close());
  return browser;
}

/**
 * Opens a page in the Firefox named by `FIREFOX`, or else the one on the PATH. Playwright drives only
 * its own build, so the page must report to its site by itself. `files` go in its profile.
 */
export async function openInFirefox(
  t: TestContext,
  url: string,
  files: Record<string, string> = {},
): Promise<void> {
  const profile = mkdtempSync(join(tmpdir(), 'lantern-firefox-'));
  for (const [name, text] of Object.entries(files)) writeFileSync(join(profile, name), text);
  // Loopback is never proxied. Whatever else Firefox fetches by itself goes to the site, and ends there.
  const { hostname, port } = new URL(url);
  const preferences = {
    'network.dns.disabled': true,
    'network.proxy.type': 1,
    'network.proxy.failover_direct': false,
    'network.proxy.allow_bypass': false,
    'network.proxy.http': hostname,
    'network.proxy.http_port': Number(port),
    'network.proxy.ssl': hostname,
    'network.proxy.ssl_port': Number(port),
  };
  const lines = Object.entries(preferences).map(
    ([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`,
  );
  writeFileSync(join(profile, 'user.js'), lines.join(''));
  const firefox = spawn(
    process.env.FIREFOX ?? 'firefox',
    ['--headless', '--no-remote', '--profile', profile, url],
    { env: { ...process.env, HOME: profile }, stdio: 'ignore' },
  );
  await once(firefox, 'spawn');
  t.after(async () => {
    await end(firefox);
    rmSync(profile, { recursive: true, maxRetries: 10 });
  });
}

/** The application's own web server, on another origin than any replica. */
export async function serveSite(
  t: TestContext,
  files: Record<string, (query: URLSearchParams) => string | Promise<string>>,
) {
  const server = createServer(async ({ url = '' }, response) => {
    const [path = '', query] = url.split('?');
    const file = files[path];
    response.writeHead(file ? 200 : 404, {
      'content-type': path.endsWith('js') ? 'text/javascript' : 'text/html',
    });
    response.end(await file?.(new URLSearchParams(query)));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
