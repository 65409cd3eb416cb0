import { deepEqual } from 'node:assert/strict';
import type { TestContext } from 'node:test';
import type { Locator } from 'playwright-core';
import { launchChromium } from './web.ts';

export type Viewport = { width: number; height: number };
export const DESKTOP = { width: 1280, height: 680 };
export const PHONE = { width: 360, height: 740 };

/** A page that fails the test on any script error or request to another host. */
export async function newPage(t: TestContext, viewport: Viewport = DESKTOP) {
  const page = await (await launchChromium(t)).newPage({ viewport });
  const faults: string[] = [];
  page.setDefaultTimeout(60_000);
  page.on('pageerror', (error) => faults.push(error.message));
  page.on(
    'console',
    (line) => /Content Security Policy/.test(line.text()) && faults.push(line.text()),
  );
  page.on(
    'request',
    (sent) => new URL(sent.url()).hostname === '127.0.0.1' || faults.push(sent.url()),
  );
  t.after(() => deepEqual(faults, []));
  return page;
}

export const boxes = (locator: Locator): Promise<DOMRect[]> =>
  locator.evaluateAll((all) => all.map((one) => one.getBoundingClientRect().toJSON()));
