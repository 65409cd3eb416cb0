import { deepEqual, equal, match, notEqual, ok, throws } from 'node:assert/strict';
import { test } from 'node:test';
import { Lantern, type Status } from '../src/index.ts';
import { FakeSocket, fakePage, jwt, PING, scene, subscribe, TOPIC } from './fakes.ts';

const AUTHED = { type: 'authed' };

test('takes the addresses in turn, with random waits that grow to 10 s', async (t) => {
  const { accepted, sockets } = scene(t);
  for (let i = 0; i < 20; i++) (await accepted()).hangUp(1013);
  deepEqual(
    new Set(sockets.map(({ url }) => url)),
    new Set([
      'ws://a/v1/ws?heartbeat=2&clock=1&movable=1&compress=0',
      'wss://b/lantern/v1/ws?heartbeat=2&clock=1&movable=1&compress=0',
    ]),
  );
  const waits = sockets.slice(1).map((socket, i) => {
    notEqual(socket.url, sockets[i]?.url);
    return socket.openedAtMs - (sockets[i] as FakeSocket).openedAtMs;
  });
  ok(
    (waits[0] as number) <= 500 && Math.max(...waits) > 5_000 && Math.max(...waits) <= 10_000,
    `${waits}`,
  );
  ok(new Set(waits).size > 10, `${waits}`);
});

test('a connection that lasted is followed by a short wait again', async (t) => {
  const { accepted, dialled, idle } = scene(t);
  for (let i = 0; i < 10; i++) (await dialled()).hangUp();
  const socket = await accepted();
  await idle(socket, 10);
  socket.hangUp();
  const lostAtMs = Date.now();
  ok((await dialled()).openedAtMs - lostAtMs <= 500);
});

test('leaves a socket that never opens after 10 s', async (t) => {
  const { dialled, pass } = scene(t);
  const stuck = await dialled();
  await pass(9_900);
  ok(!stuck.closed);
  await pass(200);
  ok(stuck.closed);
});

test('is on another replica within 5 s of each freeze, and stops saying live', async (t) => {
  const statuses: Status[] = [];
  const { accepted, idle } = scene(t, { onStatus: (status) => statuses.push(status) });
  let socket = await accepted();
  for (let i = 0; i < 4; i++) {
    socket.say({ type: 'status', home: 'lisbon', state: 'live', lag_ms: 5 });
    await idle(socket, 12);
    const [frozen, frozeAtMs] = [socket, Date.now()];
    socket = await accepted();
    ok(frozen.closed && socket.url !== frozen.url);
    ok(socket.openedAtMs - frozeAtMs > 4_000 && socket.openedAtMs - frozeAtMs < 5_000);
    deepEqual(statuses.at(-1), { home: 'lisbon', state: 'cut_off', lagMs: null });
  }
});

test('waits for a large frame that was announced, and is as quick as before after it', async (t) => {
  const { accepted, pass } = scene(t);
  const socket = await accepted();
  socket.say({ ...PING, next_bytes: 256_000 });
  await pass(60_000);
  ok(!socket.closed);
  socket.say(PING);
  await pass(4_100);
  ok(socket.closed);
});

test('grows patient with a link on which every frame takes 20 s', async (t) => {
  const { accepted, pass, sockets } = scene(t);
  let socket: FakeSocket;
  do {
    ok(sockets.length < 6);
    socket = await accepted();
    while (!socket.closed && Date.now() - socket.openedAtMs < 20_000) await pass(500);
  } while (socket.closed);
  for (let i = 0; i < 3; i++, await pass(20_000)) socket.say(PING);
  ok(!socket.closed);
});

test('takes no step of the wall clock for silence', async (t) => {
  const { accepted, idle } = scene(t);
  const socket = await accepted();
  t.mock.method(Date, 'now', () => 1e13);
  await idle(socket, 5);
  ok(!socket.closed);
});

for (const [answer, cause] of [
  [404, /an address stops before "\/v1"/],
  [400, /drop the Upgrade header/],
  [403, /answers 403.*is a proxy in the way/],
  [502, /answers 502; the replicas behind it may be down or restarting/],
  [undefined, /certificate/],
] as const) {
  test(`says why it cannot connect, once for each address, when HTTP gets ${answer}`, async (t) => {
    const { dialled, pass, errors, fetch } = scene(t);
    fetch.mock.mockImplementation(async () =>
      answer ? new Response('', { status: answer }) : Promise.reject(new TypeError()),
    );
    (await dialled()).hangUp();
    await pass();
    equal(errors.length, 0);
    for (let i = 0; i < 6; i++) (await dialled()).hangUp();
    equal(errors.length, 2);
    match(errors.join(), cause);
  });
}

test('says that a replica is restarting, and blames no proxy', async (t) => {
  const told: string[] = [];
  const onError = ({ message }: Error) => told.push(message);
  const { accepted, fetch, pass } = scene(t, { token: jwt(60), onError });
  fetch.mock.mockImplementation(async () => new Response('', { status: 400 }));
  for (let i = 0; i < 7; i++) (await accepted()).hangUp(1012);
  await pass();
  equal(told.length, 2);
  for (const message of told) match(message, /: the replica is stopping or restarting$/);
});

test('passes on what is wrong with a token', async (t) => {
  const told: string[] = [];
  const { accepted } = scene(t, { token: jwt(60), onError: ({ message }) => told.push(message) });
  (await accepted()).hangUp(4401, 'its aud is wrong');
  deepEqual(told, ['its aud is wrong']);
});

test('says that a token is too large, and blames no proxy', async (t) => {
  const told: string[] = [];
  const { accepted } = scene(t, { token: jwt(60), onError: ({ message }) => told.push(message) });
  for (let i = 0; i < 3; i++) (await accepted()).hangUp(1009);
  deepEqual(
    told.map((message) => /over 32 KiB/.test(message)),
    [true, true, true],
  );
});

test('authenticates before it subscribes, and renews before the token expires', async (t) => {
  const { lantern, accepted, idle, handlers } = scene(t, { token: async () => jwt(20) });
  lantern.subscribe(TOPIC, handlers);
  const socket = await accepted();
  deepEqual(socket.requests(), [{ type: 'auth', token: jwt(20) }, subscribe()]);
  equal(lantern.state, 'connecting');
  socket.say(AUTHED);
  equal(lantern.state, 'connected');
  await idle(socket, 9);
  deepEqual(socket.requests(), []);
  await idle(socket, 7);
  deepEqual(
    socket.requests().map(({ type }) => type),
    ['auth'],
  );
  socket.say(AUTHED);
  deepEqual(socket.requests(), []);
});

test('what was asked of a socket that closed before `authed` is asked afresh', async (t) => {
  const { lantern, accepted, handlers } = scene(t, { token: () => jwt(3_600) });
  const first = lantern.subscribe(TOPIC, handlers);
  const refusing = await accepted();
  first.close();
  const second = lantern.subscribe(TOPIC, handlers);
  refusing.hangUp(1013);
  const socket = await accepted();
  deepEqual(socket.requests().slice(1), [subscribe()]);
  socket.say(AUTHED, { type: 'subscribed', topic: TOPIC, epoch: 'e', seq: 4, head: 4 });
  equal(second.cursor, 'e-4');
});

test('reuses its token on a reconnect, unless the replica refused it', async (t) => {
  const token = t.mock.fn(() => jwt(3_600));
  const { accepted, seen } = scene(t, { token });
  (await accepted()).hangUp();
  (await accepted()).hangUp(4401);
  equal(token.mock.callCount(), 1);
  await accepted();
  equal(token.mock.callCount(), 2);
  deepEqual(seen, ['unauthorized']);
});

test('outlasts a token function that throws, hangs or returns nonsense', async (t) => {
  const answers = [
    () => Promise.reject(new Error('down')),
    () => new Promise<string>(() => {}),
    () => '<html>',
  ];
  const { accepted, seen } = scene(t, { token: () => answers.shift()?.() ?? jwt(60) });
  equal((await accepted()).requests()[0]?.type, 'auth');
  deepEqual(new Set(seen), new Set(['no_token']));
});

test('keeps using a good token while its renewal fails', async (t) => {
  const tokens = [() => jwt(40)];
  const { accepted, idle } = scene(t, { token: () => (tokens.shift() as () => string)() });
  const first = await accepted();
  const [auth] = first.requests();
  first.say(AUTHED);
  await idle(first, 32);
  first.hangUp();
  deepEqual((await accepted()).requests(), [auth]);
});

test('a clock that is hours ahead does not hammer the token function', async (t) => {
  const token = t.mock.fn(() => jwt(-7_200));
  const { accepted, idle } = scene(t, { token });
  const socket = await accepted();
  socket.say(AUTHED);
  await idle(socket, 25);
  equal(token.mock.callCount(), 1);
});

for (const skewSeconds of [-120, 120]) {
  for (const source of ['the token', 'the replica']) {
    test(`with a clock ${skewSeconds} s off, learns a token's life from ${source}`, async (t) => {
      const issuedAt = () => Date.now() / 1000 - skewSeconds;
      const hasIat = source === 'the token';
      const token = t.mock.fn(() => (hasIat ? jwt(30, issuedAt()) : jwt(30 - skewSeconds)));
      const { accepted, idle } = scene(t, { token });
      const socket = await accepted();
      socket.say(hasIat ? AUTHED : { ...AUTHED, expires_in_ms: 30_000 });
      await idle(socket, 28);
      equal(token.mock.callCount(), 2);
    });
  }
}

for (const lifeSeconds of [20, 40, 3_600]) {
  test(`a hidden tab whose timers never run renews tokens of ${lifeSeconds} s in time`, async (t) => {
    fakePage(t).hidden = true;
    const { accepted, pass } = scene(t, { token: () => jwt(lifeSeconds) });
    const socket = await accepted();
    socket.say(AUTHED);
    socket.requests();
    const heartbeat = Number(new URL(socket.url).searchParams.get('heartbeat'));
    equal(heartbeat, Math.min(25, lifeSeconds / 4));
    let [nowMs, renewedAtMs] = [performance.now(), performance.now()];
    t.mock.method(performance, 'now', () => nowMs);
    for (let i = 0; i < 300; i++) {
      nowMs += heartbeat * 1000;
      ok(nowMs - renewedAtMs < lifeSeconds * 1000);
      socket.say({ type: 'status', home: 'lisbon', state: 'live', lag_ms: 1 });
      await pass();
      if (socket.requests().length > 0) renewedAtMs = nowMs;
    }
  });
}

test('slows its heartbeat while hidden, and checks the socket when shown', async (t) => {
  const page = fakePage(t);
  const { accepted, pass } = scene(t);
  const socket = await accepted();
  for (const [hidden, seconds, silentMs] of [
    [true, 25, 30_000],
    [false, 2, 3_900],
  ] as const) {
    page.hidden = hidden;
    page.dispatchEvent(new Event('visibilitychange'));
    deepEqual(socket.requests(), [{ type: 'heartbeat', seconds }]);
    await pass(silentMs);
    ok(!socket.closed);
  }
  await pass(200);
  ok(socket.closed);
});

test('acts on "offline" at once', async (t) => {
  const page = fakePage(t);
  const { lantern, accepted, errors } = scene(t);
  await accepted();
  page.dispatchEvent(new Event('offline'));
  deepEqual([lantern.state, errors], ['connecting', ['this device is offline']]);
});

for (const signal of ['visibilitychange', 'online']) {
  test(`"${signal}" cuts a long wait short, and finds a socket that died while no timer ran`, async (t) => {
    const page = fakePage(t);
    const { accepted, dialled } = scene(t);
    for (let i = 0; i < 10; i++) (await dialled()).hangUp();
    const wokeAtMs = Date.now();
    page.dispatchEvent(new Event(signal));
    const socket = await accepted();
    ok(socket.openedAtMs - wokeAtMs <= 500);
    t.mock.method(performance, 'now', () => wokeAtMs + 3_600_000);
    page.dispatchEvent(new Event(signal));
    ok(socket.closed);
  });
}

test('after close, nothing connects, even if a token was on its way', async (t) => {
  const { lantern, pass, sockets } = scene(t, { token: async () => jwt(60) });
  lantern.close();
  await pass(20_000);
  deepEqual([lantern.state, sockets], ['closed', []]);
});

test('explains bad settings', () => {
  throws(() => new Lantern({ addresses: [], WebSocket: FakeSocket }), /at least one/);
  throws(
    () => new Lantern({ addresses: ['example.com'], WebSocket: FakeSocket }),
    /not an address/,
  );
});

for (const isOpen of [false, true]) {
  test(`a renewed token goes before later subscriptions, on a socket that is ${isOpen ? 'not yet authed' : 'opening'}`, async (t) => {
    let issued = 0;
    const { lantern, dialled, handlers } = scene(t, { token: () => jwt(600 + issued++) });
    const socket = await dialled();
    if (isOpen) socket.accept();
    await lantern.renewToken();
    lantern.subscribe(TOPIC, handlers);
    if (!isOpen) socket.accept();
    deepEqual(socket.requests().slice(-2), [{ type: 'auth', token: jwt(601) }, subscribe()]);
  });
}

test('an outage moves nobody to event streams, even if HTTP is back first', async (t) => {
  const { lantern, dialled, accepted, pass, fetch, handlers } = scene(t);
  lantern.subscribe(TOPIC, handlers);
  fetch.mock.mockImplementation(async () => Response.json({ homes: ['lisbon'] }));
  for (let i = 0; i < 3; i++) (await dialled()).hangUp();
  const sockets = [await accepted(), await accepted()];
  for (const socket of sockets) socket.say(PING);
  await pass(1_000);
  const sentOn = (isClosed: boolean) =>
    sockets.filter(({ closed }) => closed === isClosed).map((socket) => socket.requests());
  deepEqual(sentOn(true), [[{ type: 'heartbeat', seconds: 2 }]], 'the check has closed its socket');
  deepEqual(sentOn(false), [[subscribe()]]);
});

test('falls back within 45 s behind a proxy that ignores sockets', async (t) => {
  const { lantern, pass, fetch } = scene(t);
  fetch.mock.mockImplementation(async () => Response.json({ homes: ['lisbon'] }));
  await pass(45_000);
  equal(lantern.state, 'connected');
});
