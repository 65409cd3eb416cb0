import { now, type Page, type Read, type Run } from '../record.ts';
import type { Node } from '../world/node.ts';
import { digestsIn } from './data.ts';
import { request } from './http.ts';

export type Query = Pick<Read, 'topic' | 'cursor' | 'limit' | 'final'>;

export async function readHistory(run: Run, replica: Node, query: Query): Promise<Read> {
  const { topic, cursor, limit } = query;
  const search = new URLSearchParams({ topic, limit: `${limit}`, ...(cursor && { cursor }) });
  const at = now();
  const headers = { 'accept-encoding': run.reads.length % 2 ? 'gzip' : 'identity' };
  const { status, text } = await request(replica.clientPort, `/v1/history?${search}`, { headers });
  const read: Read = { ...query, replica: replica.id, at, until: now(), status };
  if (status === 200) {
    const page: Page = JSON.parse(text);
    const digests = digestsIn(text);
    const events = page.events.map(({ seq }, i) => ({ seq, digest: digests[i] ?? 'unreadable' }));
    read.page = { ...page, events };
  } else if (status) {
    read.error = JSON.parse(text).error;
  }
  run.reads.push(read);
  return read;
}
