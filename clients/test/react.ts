import type { TestContext } from 'node:test';
import { buildSync } from 'esbuild';
import { type Cluster, ROOT } from './cluster.ts';
import { launchChromium, serveSite } from './web.ts';

/** Renders the `App` in this JSX. The routes answer its own requests, with JSON. */
export async function render(
  t: TestContext,
  cluster: Pick<Cluster, 'addresses'>,
  jsx: string,
  routes: Record<string, () => unknown>,
) {
  const contents = `${jsx}
    import { Activity, StrictMode, useCallback, useState } from 'react';
    import { flushSync } from 'react-dom';
    import { createRoot } from 'react-dom/client';
    const addresses = ${JSON.stringify(cluster.addresses('sydney'))};
    const get = async (path) => (await fetch(path)).json();
    createRoot(document.querySelector('main')).render(<StrictMode><App /></StrictMode>);`;
  const { outputFiles } = buildSync({
    stdin: { contents, loader: 'jsx', resolveDir: ROOT },
    tsconfig: `${ROOT}/tsconfig.json`,
    jsx: 'automatic',
    bundle: true,
    write: false,
  });
  const site = await serveSite(t, {
    '/': () => '<main></main><script src="/app.js"></script>',
    '/app.js': () => outputFiles[0]?.text ?? '',
    ...Object.fromEntries(
      Object.entries(routes).map(([path, answer]) => [
        path,
        async () => JSON.stringify(await answer()),
      ]),
    ),
  });
  const page = await (await launchChromium(t)).newPage();
  const sockets: unknown[] = [];
  page.on('websocket', (socket) => sockets.push(socket)).setDefaultTimeout(60_000);
  await page.goto(site);
  return {
    page,
    sockets,
    shows: (text: string) => page.getByText(text, { exact: true }).waitFor(),
  };
}

export const HOOKS = `import { useBoard, useLantern, useStatus } from 'lantern-client/react';`;
