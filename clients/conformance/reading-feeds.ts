// The rules of "Reading" in design/feeds.md.

import { deepEqual, equal } from 'node:assert/strict';
import { range } from '../typescript/test/fakes.ts';
import { type Cases, PROJECT } from './scene.ts';
import type { AskStep, ScriptedServer } from './scripted-server.ts';

const FEED = `${PROJECT}/*`;
const PARTS = range(8).map((number) => `${FEED}/${number - 1}`);
const cursorOf = (...seqs: number[]) => PARTS.map((_, part) => `e-${seqs[part] ?? 0}`).join();

/** Adds these edits of one board to a part. */
export function edit(server: ScriptedServer, part: number, ...seqs: number[]): void {
  const [topic, time] = [`${PROJECT}/${part}`, '2027-01-08T10:02:00.000Z'];
  for (const seq of seqs) {
    server.emit(PARTS[part] as string, JSON.stringify({ topic, seq, time, data: seq }));
  }
}

/** Whenever the first part is asked for from this cursor, it gets these frames, a while apart. */
function answerFirstPart(server: ScriptedServer, cursor: string, ...frames: object[]): void {
  const step: AskStep = (ask) => {
    if (ask.topic !== PARTS[0] || ask.cursor !== cursor) return server.serve(ask);
    for (const [turn, frame] of frames.entries()) {
      setTimeout(() => ask.peer.send({ topic: ask.topic, epoch: 'e', ...frame }), 200 * turn);
    }
  };
  server.askSteps.push(...range(10_000).map(() => step));
}

export const READING_FEEDS: Cases = {
  async "a part's reset is told though it follows the part's answer"({ server, open }) {
    answerFirstPart(
      server,
      'e-20',
      { type: 'subscribed', seq: 20, head: 0 },
      { type: 'reset', seq: 0, reason: 'unknown_cursor' },
    );
    const seen = open().feed(FEED, { cursor: cursorOf(20) });
    const { type, topic, cursor, reason } = await seen.first();
    deepEqual([type, topic, cursor, reason], ['reset', FEED, cursorOf(), 'unknown_cursor']);
    edit(server, 0, 1);
    deepEqual(await seen.outline(2), ['reset 0', 'event 1']);
  },

  async "a gap moves every part's cursor, since the reload covers them all"({ server, open }) {
    for (const part of PARTS.keys()) edit(server, part, 1, 2);
    answerFirstPart(server, 'e-0', { type: 'reset', seq: 2, reason: 'expired' });
    // The other parts are behind, and slow to replay.
    const [first] = server.askSteps as [AskStep];
    server.askSteps.fill((ask) => {
      const place = { topic: ask.topic, epoch: 'e', seq: 1, head: 1 };
      if (ask.cursor === 'e-1') ask.peer.send({ type: 'subscribed', ...place });
      else first(ask);
    });
    const seen = open().feed(FEED, { cursor: cursorOf(0, 1, 1, 1, 1, 1, 1, 1) });
    equal((await seen.first()).cursor, cursorOf(2, 2, 2, 2, 2, 2, 2, 2));
    edit(server, 5, 3);
    deepEqual(await seen.outline(2), ['reset 0', 'event 3']);
  },

  async 'a gap repeats no event, though the replica is behind'({ server, open }) {
    edit(server, 0, 1);
    edit(server, 1, 1);
    answerFirstPart(server, 'e-0', { type: 'reset', seq: 1, reason: 'expired' });
    const seen = open().feed(FEED, { cursor: cursorOf(0, 3) });
    equal((await seen.first()).cursor, cursorOf(1, 3));
    edit(server, 1, 2, 3, 4);
    deepEqual(await seen.outline(2), ['reset 0', 'event 4']);
  },

  async 'a feed stays subscribed from its start, so that a long load expires nothing'({
    server,
    open,
  }) {
    const seen = open().feed(FEED);
    equal((await seen.first()).cursor, cursorOf());
    for (const part of PARTS.keys()) edit(server, part, 1);
    await seen.outline(9);
    equal(server.asked('subscribe').length, PARTS.length);
  },
};
