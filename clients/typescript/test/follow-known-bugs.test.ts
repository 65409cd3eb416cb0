// Snapshots whose numbers cannot tell `follow` whether they are current.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { test } from 'node:test';
import { knownBug, outsideFaultModel } from '../../test/marks.ts';
import type { Lantern, Snapshot } from '../src/index.ts';
import { served } from './fake-replica.ts';
import { TOPIC } from './fakes.ts';

function open(lantern: Lantern, backend: () => Snapshot & { text: string }) {
  const page = { text: '', state: '' };
  lantern.follow(TOPIC, {
    load() {
      const snapshot = backend();
      page.text = snapshot.text;
      return snapshot;
    },
    onEvent() {},
    onState: (state) => Object.assign(page, { state }),
  });
  return page;
}

test("a quiet board with no outbox is live again after an operator's reset", {
  ...knownBug('requested-reset-reloads-for-ever'),
}, async (t) => {
  const { lantern, replica, run, runUntil } = served(t, 'passed');
  replica.publish(TOPIC);
  const page = open(lantern, () => ({ text: 'edited', seq: 1, cursor: 'e-1' }));
  await runUntil('it is live', () => page.state === 'live');
  replica.reset(TOPIC, 2, 'requested');
  await run(60_000);
  equal(page.state, 'live');
});

test('no page stays live on a cached snapshot of a lost history that has no cursor', async (t) => {
  const { lantern, replica, run, runUntil } = served(t, 'passed');
  const cache = { text: 'lost', seq: 5 };
  replica.topic(TOPIC).head = 5;
  const early = open(lantern, () => cache);
  await runUntil('it is live', () => early.state === 'live');
  // The home loses its history, and gets five new edits, which the cache hides for a while.
  replica.epoch = 'f';
  replica.reset(TOPIC, 5, 'unknown_cursor');
  await run(5_000);
  const late = open(lantern, () => cache);
  await run(5_000);
  cache.text = 'current';
  await run(120_000);
  deepEqual(
    [early, late].filter(({ state, text }) => state === 'live' && text !== 'current'),
    [],
  );
});

test('nor does a page that opened after the loss, on a client of its own', {
  ...outsideFaultModel('stale-snapshot-believed'),
}, async (t) => {
  const { lantern, replica, run } = served(t, 'passed');
  const cache = { text: 'lost', seq: 5 };
  replica.topic(TOPIC).head = 5;
  const page = open(lantern, () => cache);
  await run(5_000);
  cache.text = 'current';
  await run(120_000);
  ok(page.state !== 'live' || page.text === 'current');
});

test("a cached snapshot from before the backend's own reset is never believed", async (t) => {
  const { lantern, replica, run, runUntil } = served(t, 'passed');
  const cache = { text: 'before', seq: 1, cursor: 'e-1' };
  replica.publish(TOPIC);
  const page = open(lantern, () => cache);
  await runUntil('it is live', () => page.state === 'live');
  replica.reset(TOPIC, 2, 'requested');
  await run(60_000);
  equal(page.state, 'catching_up');
  Object.assign(cache, { text: 'after', seq: 2, cursor: 'e-2' });
  await runUntil('it is live again', () => page.state === 'live');
  equal(page.text, 'after');
});
