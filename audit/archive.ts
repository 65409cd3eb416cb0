/** A record on disk is gzipped lines of JSON, each a slice of a run. Several processes append. */
import { appendFileSync, createReadStream } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { createGunzip, gzipSync } from 'node:zlib';
import { emptyRun, type Run } from './record.ts';

const ITEMS_PER_LINE = 200;

export const recordFile = (folder: string) => join(folder, 'record.json.gz');

export function appendRecord(file: string, { settings, ...lists }: Run): void {
  const append = (slice: object) =>
    appendFileSync(file, gzipSync(`${JSON.stringify({ settings, ...slice })}\n`, { level: 1 }));
  append({});
  for (const [name, items] of Object.entries(lists)) {
    for (let start = 0; start < items.length; start += ITEMS_PER_LINE) {
      append({ [name]: items.slice(start, start + ITEMS_PER_LINE) });
    }
  }
}

export async function readRecord(file: string): Promise<Run> {
  let run: Run | undefined;
  const input = createReadStream(file).pipe(createGunzip({ chunkSize: 1 << 20 }));
  for await (const line of createInterface({ input })) {
    const { settings, ...lists } = JSON.parse(line);
    run ??= emptyRun(settings);
    for (const [name, items] of Object.entries<never[]>(lists)) {
      for (const item of items) run[name as Exclude<keyof Run, 'settings'>].push(item);
    }
  }
  if (!run) throw new Error(`${file} is empty`);
  return run;
}
