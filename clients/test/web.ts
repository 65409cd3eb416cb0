import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import type { TestContext } from 'node:test';
import { chromium } from 'playwright-core';

/** The Chromium named by `CHROMIUM`, or else the one on the PATH. */
export async function launchChromium(t: TestContext) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim();
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  return browser;
}

/** The application's own web server, on another origin than any replica. */
export async function serveSite(
  t: TestContext,
  files: Record<string, () => string | Promise<string>>,
) {
  const server = createServer(async ({ url = '' }, response) => {
    const file = files[url];
    response.writeHead(file ? 200 : 404, {
      'content-type': url.endsWith('js') ? 'text/javascript' : 'text/html',
    });
    response.end(await file?.());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
