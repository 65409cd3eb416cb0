import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { appendRecord, readRecord, recordFile } from '../archive.ts';
import { emptyRun } from '../record.ts';
import { crowded } from './crowded.ts';

test('a record that two processes wrote reads back whole', async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-audit-'));
  t.after(() => rmSync(folder, { recursive: true }));
  const { run } = crowded();
  appendRecord(recordFile(folder), { ...run, connections: [] });
  appendRecord(recordFile(folder), { ...emptyRun(run.settings), connections: run.connections });
  assert.deepEqual(await readRecord(recordFile(folder)), JSON.parse(JSON.stringify(run)));
});
