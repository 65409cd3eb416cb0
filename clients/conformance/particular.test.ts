// Rules that concern only some of the libraries, or that one of them still breaks.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { once } from 'node:events';
import { createSecureServer } from 'node:http2';
import type { AddressInfo } from 'node:net';
import { describe, type TestContext, test } from 'node:test';
import WebSocket from 'ws';
import { ROOT, signToken, until } from '../test/cluster.ts';
import { knownBug } from '../test/marks.ts';
import { java, output } from '../test/programs.ts';
import { range } from '../typescript/test/fakes.ts';
import { Adapter, outcomes, type Settings } from './adapter.ts';
import { LIBRARIES, type Library } from './libraries.ts';
import { edit } from './reading-feeds.ts';
import { PROJECT, TOPIC } from './scene.ts';
import { type Ask, ScriptedServer } from './scripted-server.ts';

const JAVA_USES = 'clients/conformance/adapters/JavaUses.java';
const named = (...names: string[]) => LIBRARIES.filter(({ name }) => names.includes(name));

async function open(t: TestContext, { command }: Library, settings: Partial<Settings>) {
  const server = await ScriptedServer.start(t);
  const adapter = new Adapter(await command());
  const client = adapter.open(t, { addresses: server.addresses.slice(0, 1), ...settings });
  t.after(() => adapter.stop());
  await client.sync();
  return { server, client };
}

describe('several libraries', { concurrency: 4 }, () => {
  for (const library of named('python', 'java', 'go')) {
    const rule = `${library.name}: a socket that never got the token ends no subscription`;
    test(rule, async (t) => {
      const { server, client } = await open(t, library, { token: signToken('secret', 3_600, {}) });
      server.emit(TOPIC, 1);
      server.authSteps.push(({ peer }) => peer.socket.close(4401, 'no token was sent'));
      deepEqual(await client.subscribe(TOPIC, { cursor: '0' }).outline(1), ['event 1']);
    });

    test(`${library.name}: a cursor with a leading zero stops no other topic`, async (t) => {
      const { server, client } = await open(t, library, {});
      server.emit(TOPIC, 1);
      server.emit(`${TOPIC}2`, 1);
      const odd = client.subscribe(`${TOPIC}2`, { cursor: 'e-01' });
      deepEqual(await client.subscribe(TOPIC, { cursor: '0' }).outline(1), ['event 1']);
      deepEqual(await odd.outline(1), ['error bad_cursor']);
    });
  }

  for (const library of named('typescript', 'typescript-page', 'python', 'go')) {
    test(`${library.name}: compression is offered again if a plain socket breaks too`, async (t) => {
      const { server, client } = await open(t, library, {});
      server.emit(TOPIC, 1);
      // After one cut, a proxy passes the event only while it is small.
      const cut = ({ peer }: Ask) => peer.socket.terminate();
      const limit = (ask: Ask) => (ask.peer.mayCompress ? server.serve(ask) : cut(ask));
      server.askSteps.push(cut, ...range(1_000).map(() => limit));
      deepEqual(await client.subscribe(TOPIC, { cursor: '0' }).outline(1), ['event 1']);
    });
  }

  for (const library of named('typescript', 'python', 'java', 'go')) {
    const ofKeep = `${library.name}: an event whose keep is not ready fails no other topic`;
    test(ofKeep, async (t) => {
      const { server, client } = await open(t, library, { timeout_ms: 5_000 });
      // As a replica answers until the feature level has risen.
      server.afterPostSteps = (post) =>
        server.home.store(post, (topic) => (topic === `${PROJECT}/11` ? 'not_ready' : undefined));
      server.postSteps.push(async (post) => {
        await client.sync(); // So that the rest are queued together.
        return server.afterPostSteps(post);
      });
      const publishes = range(21).map((n) =>
        client.publish(`${PROJECT}/${n}`, n, n === 11 ? { keep: '1h' } : {}),
      );
      const plain = (await outcomes(publishes)).filter((_, index) => index !== 10);
      deepEqual(plain, Array(20).fill(1));
    });
  }

  for (const library of named('typescript')) {
    const ofSize = `${library.name}: events that never fit the token's limit hold up no other topic`;
    test(ofSize, async (t) => {
      const token = signToken('secret', 3_600, { lantern: { limits: { bytes_per_s: 10_000 } } });
      const { server, client } = await open(t, library, { token, timeout_ms: 5_000 });
      const refusal = { error: 'overloaded', limit: 'token', message: 'send less at once' };
      server.afterPostSteps = (post) =>
        post.body.length > 10_000
          ? Response.json(refusal, { status: 429, headers: { 'retry-after': '1' } })
          : server.home.store(post);
      const large = range(8).map((n) =>
        client.publish(`${PROJECT}/${n}`, `"${'x'.repeat(20_000)}"`),
      );
      const [small] = await outcomes([client.publish(TOPIC, 1), ...large]);
      equal(small, 1);
      const earlier = server.posts.findIndex(({ drafts }) => drafts[0]?.topic === TOPIC);
      ok(earlier <= large.length, `it waited for ${earlier} tries of the large ones`);
    });
  }
});

describe('java', { concurrency: 3, skip: named('java').length === 0 }, () => {
  const run = async (...args: string[]) => {
    await named('java')[0]?.command(); // It builds the library.
    return java(JAVA_USES, ...args);
  };

  const ofCursor = 'once a subscription is done, its cursor covers the last event';
  test(ofCursor, async (t) => {
    const server = await ScriptedServer.start(t);
    server.emit(TOPIC, 1);
    equal(await run('close-in-listener', `${server.addresses[0]}`), 'e-1');
  });

  test('a listener that would wait for its own thread is told so', async (t) => {
    const server = await ScriptedServer.start(t);
    server.emit(TOPIC, 1);
    match(await run('wait-in-listener', `${server.addresses[0]}`), /cannot wait/);
  });

  test('a listener may wait for all of its new subscriptions, which then miss nothing', async (t) => {
    const server = await ScriptedServer.start(t);
    server.emit(TOPIC, 1);
    server.afterPostSteps = (post) => {
      for (const { topic } of post.drafts) server.emit(topic, 1);
      return server.home.store(post);
    };
    equal(await run('wait-for-all-in-listener', `${server.addresses[0]}`), '1 1');
  });

  test('and for a new feed, whose listener then hears of its start first', async (t) => {
    const server = await ScriptedServer.start(t);
    server.emit(TOPIC, 1);
    server.afterPostSteps = (post) => {
      edit(server, 3, 1);
      return server.home.store(post);
    };
    const outcome = await run('wait-for-a-feed-in-listener', `${server.addresses[0]}`);
    equal(outcome, `${Array(8).fill('e-0')} ${PROJECT}/3`);
  });

  test('a listener that was only slow gets its place from its own socket', async (t) => {
    const server = await ScriptedServer.start(t);
    server.emit(TOPIC, 1);
    const held: Ask[] = [];
    const hold = (ask: Ask) => void held.push(ask);
    server.askSteps.push((ask) => server.serve(ask), hold, hold);
    server.afterPostSteps = async (post) => {
      await until('the scout has asked', () => held.length > 0);
      return server.home.store(post);
    };
    const outcome = run('return-before-the-scout', `${server.addresses[0]}`);
    const askedTwice = until('its own socket has asked too', () => held.length === 2);
    await Promise.race([outcome, askedTwice]);
    const [scouts, own] = held as [Ask, Ask];
    server.serve(scouts);
    await until('the scout has left', () => scouts.peer.socket.readyState === WebSocket.CLOSED);
    server.emit(own.topic, 1);
    server.serve(own);
    server.emit(own.topic, 2);
    equal(await outcome, 'e-2');
  });

  test("an event is stored though the application's executor refuses a task", async (t) => {
    const server = await ScriptedServer.start(t);
    equal(await run('publish-past-a-full-pool', `${server.addresses[0]}`), '1');
  });

  const ofCarriers = 'callbacks that keep every carrier thread hold up no publish';
  test(ofCarriers, async (t) => {
    const server = await ScriptedServer.start(t);
    equal(await run('publish-beside-pinned-callbacks', `${server.addresses[0]}`), '1');
  });

  test(
    'nor a wait through allOf',
    knownBug('java-21-callbacks-deadlock-the-publisher'),
    async (t) => {
      const server = await ScriptedServer.start(t);
      equal(await run('wait-for-all-beside-pinned-callbacks', `${server.addresses[0]}`), '1');
    },
  );

  const ofWatch = 'a watch skips the values that a slow listener has missed';
  test(ofWatch, async (t) => {
    const server = await ScriptedServer.start(t);
    const place = { topic: TOPIC, epoch: 'e' };
    server.askSteps.push(({ peer }) =>
      peer.send(
        { type: 'watching', ...place, head: 1 },
        ...range(20).map((seq) => ({ type: 'value', ...place, seq, data: seq })),
      ),
    );
    const given = Number(await run('watch-slowly', `${server.addresses[0]}`));
    ok(given < 20, `the listener was given all ${given} values`);
  });

  const ofHttp2 = 'a publisher with its own HttpClient leaves a silent connection';
  test(ofHttp2, async (t) => {
    const request = 'req -x509 -newkey rsa:2048 -nodes -keyout - -subj /CN=site -addext';
    const pem = await output(ROOT, 'openssl', [
      ...request.split(' '),
      'subjectAltName=IP:127.0.0.1',
    ]);
    const connections = new Set<unknown>();
    const silent = createSecureServer({ key: pem, cert: pem, allowHTTP1: true }, ({ socket }) =>
      connections.add(socket.remotePort),
    );
    await once(silent.listen(0, '127.0.0.1'), 'listening');
    t.after(() => silent.close());
    const address = `https://127.0.0.1:${(silent.address() as AddressInfo).port}`;
    await run('publish-trusting', address, pem.slice(pem.indexOf('-----BEGIN CERTIFICATE')));
    ok(connections.size > 1, `its tries used ${connections.size} connection`);
  });
});
