// Cursors of the right epoch that were never given for their topic, or were taken too early.

import { deepEqual } from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Lantern, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, until } from './cluster.ts';
import { outsideFaultModel } from './marks.ts';

let cluster: Cluster;
let addresses: string[];
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
  addresses = cluster.addresses('lisbon');
});
after(() => cluster.stop());

test("another topic's cursor is refused", async () => {
  // There are eight lanes, so at least two of these share one.
  const topics = range(9).map((n) => `lisbon/pair/${n}`);
  const publisher = new Publisher({ addresses });
  const receipts = await Promise.all(topics.map((topic) => publisher.publish(topic, 1)));

  const served: string[] = [];
  for (const [i, { cursor }] of receipts.entries()) {
    for (const topic of topics.filter((_, other) => other !== i)) {
      const response = await fetch(`${addresses[0]}/v1/history?topic=${topic}&cursor=${cursor}`);
      await response.text();
      if (response.ok) served.push(`${topic} with the cursor of ${topics[i]}`);
    }
  }

  deepEqual(served, []);
});

test('a cursor from the future is reset, though its client already follows the topic', async (t) => {
  const topic = 'lisbon/shared';
  const lantern = new Lantern({ addresses, WebSocket });
  t.after(() => lantern.close());
  const { cursor } = await new Publisher({ addresses }).publish(topic, 1);
  const first: number[] = [];
  lantern.subscribe(topic, { cursor: '0', onEvent: ({ seq }) => first.push(seq), onReset() {} });
  await until('the first subscriber has the event', () => first.length > 0);

  const second: string[] = [];
  lantern.subscribe(topic, {
    cursor: cursor.replace(/\d+$/, '10'),
    onEvent() {},
    onReset: ({ reason }) => second.push(reason),
  });
  await until('the second subscriber is reset', () => second.length > 0);

  deepEqual(second, ['unknown_cursor']);
});

const lastId = (text: string) => [...text.matchAll(/^id: ?(.*)\n/gm)].at(-1)?.[1] ?? '0';
const delivered = (text: string) => text.split('\n\n').slice(0, -1).join('\n');

/**
 * The cuts after which a reader that resumes by this rule has not had each event once. They are
 * counted from the blank line that ends the first event.
 */
async function badCuts(topic: string, resumeFrom: (text: string) => string) {
  const publisher = new Publisher({ addresses });
  for (const data of ['first', 'last']) await publisher.publish(topic, data);
  const readFrom = async (cursor: string) => {
    const headers = { 'last-event-id': cursor };
    const { body } = await fetch(`${addresses[0]}/v1/events?topic=${topic}`, { headers });
    let text = '';
    for await (const bytes of body as AsyncIterable<Uint8Array>) {
      text += Buffer.from(bytes);
      if (/"last".*\n\n/s.test(text)) break;
    }
    return text;
  };
  const whole = await readFrom('0');
  const blankLine = whole.indexOf('\n\n', whole.indexOf('"first"')) + 1;
  const cuts: number[] = [];
  for (let cut = whole.indexOf('"first"'); cut < whole.indexOf('"last"'); cut++) {
    const before = whole.slice(0, cut);
    const all = delivered(before) + delivered(await readFrom(resumeFrom(before)));
    if (`${all.match(/"(first|last)"/g)}` !== '"first","last"') cuts.push(cut - blankLine);
  }
  return cuts;
}

test('a reader that follows the standard misses no event, wherever its stream is cut', async () => {
  deepEqual(await badCuts('lisbon/cut', (text) => lastId(`${delivered(text)}\n`)), []);
});

// As version 2 of the npm package `eventsource` does.
test('nor does one that takes an id with its line', {
  ...outsideFaultModel('eventsource-2-skips'),
}, async () => {
  deepEqual(await badCuts('lisbon/early', lastId), []);
});

test('such a reader is safe from every cut but the one before the blank line', async () => {
  deepEqual(
    (await badCuts('lisbon/elsewhere', lastId)).filter((cut) => cut !== 0),
    [],
  );
});
