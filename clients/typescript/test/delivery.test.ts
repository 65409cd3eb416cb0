// Checksums, on a board whose handlers await.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { checksum } from '../src/checksum.ts';
import { served } from './fake-replica.ts';
import { range, TOPIC } from './fakes.ts';

for (const [what, later] of [
  ['ten edits a second follow it', range(300).map(() => checksum('right'))],
  ['an edit with a null checksum follows it', [null]],
] as const) {
  test(`a handler that awaits does not hide a wrong event, if ${what}`, async (t) => {
    const { lantern, replica, seen, run, runUntil } = served(t, 'passed');
    const page = { text: '', state: '' };
    lantern.follow<{ text?: string }>(TOPIC, {
      load() {
        const seq = replica.topic(TOPIC).head;
        page.text = seq === 0 ? 'first' : 'right';
        return { seq, checksum: checksum(page.text) };
      },
      async onEvent({ data }) {
        page.text = data.text ?? page.text;
        await new Promise((animated) => setTimeout(animated, 300));
      },
      checksumOf: () => page.text,
      onState: (state) => Object.assign(page, { state }),
    });
    await runUntil('it is live', () => page.state === 'live');
    replica.publish(TOPIC, { text: 'wrong', checksum: checksum('right') });
    for (const checksum of later) {
      await run(100);
      replica.publish(TOPIC, { checksum });
    }
    if (later.length === 1) await run(30_000);
    ok(page.state !== 'live' || page.text === 'right', JSON.stringify(page));
    deepEqual(seen, ['bad_checksum']);
  });
}

/** A counter whose handler awaits first, and applies its event then. */
async function slowCounter(t: TestContext, handlerMs: number) {
  const scene = served(t, 'passed');
  const topic = scene.replica.topic(TOPIC);
  const page = { count: 0, loads: 0, states: [] as string[] };
  scene.lantern.follow<{ add: number }>(TOPIC, {
    load() {
      page.loads++;
      page.count = topic.head;
      return { seq: topic.head, checksum: checksum(topic.head) };
    },
    async onEvent({ data }) {
      await new Promise((animated) => setTimeout(animated, handlerMs));
      page.count += data.add;
    },
    checksumOf: () => page.count,
    onState: (state) => page.states.push(state),
  });
  await scene.runUntil('it is live', () => page.states.splice(0).includes('live'));
  const edit = (isSummed: boolean, add = 1) => {
    scene.replica.publish(TOPIC, { add, checksum: isSummed ? checksum(topic.head + 1) : null });
    return scene.run(100);
  };
  return { ...scene, page, edit };
}

for (const every of [1, 2, 7]) {
  test(`a busy board that is right stays live and keeps up, with a checksum in 1 of ${every}`, async (t) => {
    const { page, edit, run, seen } = await slowCounter(t, 300);
    for (const n of range(300)) {
      await edit(n % every === 0);
      ok(n - page.count <= 10, `it shows ${page.count} of ${n}`);
    }
    await run(1_000);
    deepEqual([page, seen], [{ count: 300, loads: 1, states: [] }, []]);
  });
}

test('a board is not live while a slow handler has events held back', async (t) => {
  const { page, edit, run } = await slowCounter(t, 5_000);
  await edit(true);
  await edit(false);
  await run(3_000);
  deepEqual(page.states, ['catching_up']);
  await run(8_000);
  deepEqual(page.states, ['catching_up', 'live']);
  equal(page.count, 2);
});

test('events that were held back do not reach the board that is loaded next', async (t) => {
  const { page, edit, run, seen } = await slowCounter(t, 300);
  await edit(true, 5);
  await edit(false);
  await run(5_000);
  deepEqual([page.count, page.states.at(-1), seen], [2, 'live', ['bad_checksum']]);
});
