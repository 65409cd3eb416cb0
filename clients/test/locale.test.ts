// No output depends on the machine's locale.

import { match } from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { LAUNCHER } from './cluster.ts';
import { output } from './programs.ts';

test('a locale with digits of its own changes no number that a command writes', async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-locale-'));
  t.after(() => rmSync(folder, { recursive: true }));
  const locale = 'JAVA_OPTS=-Duser.language=ar -Duser.country=EG';

  const printed = await output(folder, 'env', [locale, LAUNCHER, 'init', '.']);

  match(printed, /each of its [0-9]+ replicas/);
  match(readFileSync(join(folder, 'lantern.yaml'), 'utf8'), /^lanes: [0-9]/m);
});
