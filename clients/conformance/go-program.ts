import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { ROOT } from '../test/cluster.ts';
import { output } from '../test/programs.ts';

/** Builds a Go source file, and gives the program's path. Under `go run`, a kill would miss it. */
export async function goProgram(source: string): Promise<string> {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-go-'));
  process.on('exit', () => rmSync(folder, { recursive: true }));
  await output(ROOT, 'scripts/go', ['build', '-o', join(folder, 'program'), source]);
  return join(folder, 'program');
}
