import { type Frame, note, now, type Run } from '../record.ts';
import { each, eventually, sleep } from '../wait.ts';
import type { Replica } from '../world/replica.ts';
import { openEvents, openSocket, type Stream } from './streams.ts';
import { expiryOf, sign, TOKEN } from './tokens.ts';

const WATCH_MS = 6000;

/** Steps a replica's wall clock until an hour's token has `leftMs` to live, and times its streams. */
export async function stepClock(run: Run, replica: Replica, leftMs: number): Promise<void> {
  const token = sign({ subscribe: ['*'] }, 3600);
  const topic = `${replica.region}/bulky/0`;
  const port = replica.clientPort;
  const [auth, subscribe] = [
    { type: 'auth', token },
    { type: 'subscribe', topic },
  ];
  const ways: Record<string, (listener: (frame: Frame) => void) => Stream> = {
    'an auth frame': (listener) => openSocket(port, [auth, subscribe], listener),
    'a header': (listener) =>
      openSocket(port, [subscribe], listener, { authorization: `Bearer ${token}` }),
    'a renewal': (listener) =>
      openSocket(port, [{ ...auth, token: TOKEN }, subscribe, auth], listener),
    'a URL': (listener) => openEvents(port, [{ topic }], token, listener),
  };
  const readers = Object.entries(ways).map(([way, open]) => {
    const reader = { way, lastEventAt: 0 };
    const stream = open(({ type, at }) => {
      if (type === 'event') reader.lastEventAt = at;
    });
    return Object.assign(reader, { stream });
  });
  const isFlowing = await eventually(WATCH_MS, () =>
    readers.every(({ lastEventAt }) => lastEventAt),
  );
  note(run, 'staging', 'events flow before the clock steps', true, isFlowing);

  const seconds = Math.round((expiryOf(token) - leftMs - Date.now()) / 1000);
  replica.shiftClock(seconds);
  run.faults.push({ at: now(), kind: 'clock jump', target: `${replica.id} ${seconds} s` });
  const at = now() + Math.max(0, expiryOf(token) - seconds * 1000 - Date.now());
  await each(readers, async (reader) => {
    const code = await Promise.race([reader.stream.closed, sleep(WATCH_MS, 'still open')]);
    const what = `a token in ${reader.way}, and a clock stepped by ${seconds} s`;
    note(run, 'access', `the close with ${what}`, reader.way === 'a URL' ? 0 : 4401, code);
    const until = Math.max(at, reader.lastEventAt);
    run.spans.push({
      what: 'deadline',
      task: `delivery after exp, with ${what},`,
      at,
      until,
      limitMs: 1000,
    });
    reader.stream.close();
  });
  replica.shiftClock(0);
}
