// The rules of "Staying connected" in design/clients.md that hold outside a browser too.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { until } from '../test/cluster.ts';
import { range } from '../typescript/test/fakes.ts';
import { ODD_DATA } from './odd-data.ts';
import { type Cases, TOPIC, TokenFile } from './scene.ts';
import { type AskStep, type Peer, ScriptedServer } from './scripted-server.ts';

const topic = TOPIC;
const START = { cursor: '0' };
const events = (count: number) => range(count).map((seq) => `event ${seq}`);
const event = (seq: number) => ({ type: 'event', topic, seq, data: seq });
const subscribed = (seq: number) => ({ type: 'subscribed', topic, epoch: 'e', seq, head: seq });
const reset = (seq: number) => ({ type: 'reset', topic, epoch: 'e', seq, reason: 'expired' });
const sends =
  (...frames: (object | string)[]): AskStep =>
  ({ peer }) =>
    peer.send(...frames);
const refuses = (error: string, fields = {}) =>
  sends({ type: 'error', topic, error, message: error, ...fields });
const lastPeer = ({ peers }: ScriptedServer) => peers.at(-1) as Peer;

/** After one event the first replica misbehaves, and another must carry on from that event. */
const resumesAfter =
  (fault: (peer: Peer) => void, trouble?: string): Cases[string] =>
  async ({ server, open }) => {
    server.emit(topic, 1, 2, 3);
    server.askSteps.push(sends(subscribed(0), event(1)));
    const client = open();
    const seen = client.subscribe(topic, START);
    await seen.first();
    server.fullAddresses.add(lastPeer(server).address);
    fault(lastPeer(server));
    deepEqual(await seen.outline(3), events(3));
    equal(server.asked('subscribe')[1]?.cursor, 'e-1');
    if (trouble) equal((await client.troubles.first()).code, trouble);
  };

/** Every socket that may be compressed meets this fault, so only a plain one brings the event. */
const doesWithoutCompression =
  (fault: (peer: Peer) => void): Cases[string] =>
  async ({ server, open }) => {
    server.emit(topic, 1);
    const step: AskStep = (ask) => (ask.peer.mayCompress ? fault(ask.peer) : server.serve(ask));
    server.askSteps.push(...range(1_000).map(() => step));
    deepEqual(await open().subscribe(topic, START).outline(1), events(1));
    ok(server.peers.filter((peer) => peer.mayCompress).length <= 1);
  };

/** A whole text frame of one byte, with the bit that says that it is compressed. */
const COMPRESSED_FRAME = Buffer.from([0xc1, 1, 0]);

export const SUBSCRIBING: Cases = {
  'compression is declined after a frame that was not agreed on': doesWithoutCompression(
    ({ wire }) => wire.write(COMPRESSED_FRAME),
  ),
  'compression is declined after a request that did not inflate': doesWithoutCompression(
    ({ socket }) => socket.close(1007),
  ),
  'compression is declined after a proxy has cut a new socket': doesWithoutCompression(
    ({ socket }) => socket.terminate(),
  ),

  async 'a socket that keeps closing is reported'({ server, open }) {
    const step: AskStep = ({ peer }) => {
      peer.send(subscribed(0));
      peer.socket.close(1002);
    };
    server.askSteps.push(...range(1_000).map(() => step));
    const client = open();
    client.subscribe(topic, START);
    equal((await client.troubles.first()).code, 'unreachable');
  },

  async 'a slow application loses nothing, and keeps its socket'({ server, openAlone }) {
    server.emit(topic, ...range(400).map(() => `"${'x'.repeat(100_000)}"`));
    const seen = openAlone().subscribe(topic, { ...START, stall_ms: 6_000, omit_json: true });
    await until('it has subscribed', () => server.asked('subscribe').length > 0);
    const { socket } = lastPeer(server);
    await until('the replay has left the server', () => socket.bufferedAmount === 0);
    ok(seen.all.length > 0, 'the library read 40 MB that the application had not asked for');
    deepEqual(await seen.outline(400), events(400));
    equal(server.peers.length, 1);
  },

  async 'a frame that was announced as large gets more time'({ server, open }) {
    const seen = open().subscribe(topic, START);
    await until('it has subscribed', () => server.asked('subscribe').length > 0);
    const peer = lastPeer(server);
    peer.send({ type: 'ping', next_bytes: 250_000 });
    peer.isSilent = true;
    await sleep(6_000);
    peer.isSilent = false;
    server.emit(topic, 1);
    await seen.first();
    equal(lastPeer(server), peer);
  },

  'a silent socket is left': resumesAfter((peer) => Object.assign(peer, { isSilent: true })),
  'a broken socket is replaced': resumesAfter(({ socket }) => socket.terminate()),
  'a replica that stops is left': resumesAfter(({ socket }) => socket.close(1012)),
  'a skipped number is not delivered': resumesAfter((peer) => peer.send(event(3)), 'protocol'),
  'a repeated number is not delivered': resumesAfter((peer) => peer.send(event(1)), 'protocol'),
  'a frame that is not JSON ends the socket': resumesAfter((peer) => peer.send('{"ty'), 'protocol'),

  async 'a silent socket is left, however often the application subscribes'({ server, openAlone }) {
    server.emit(topic, 1);
    const client = openAlone();
    const seen = client.subscribe(topic, START);
    await seen.first();
    lastPeer(server).isSilent = true;
    server.emit(topic, 2);
    let isWaiting = true;
    const subscribeOften = async () => {
      for (let count = 0; isWaiting; count++) {
        const brief = client.subscribe(`lisbon/brief/${count}`);
        await sleep(20);
        await brief.close();
      }
    };
    const both = seen.outline(2).finally(() => {
      isWaiting = false;
    });
    deepEqual((await Promise.all([both, subscribeOften()]))[0], events(2));
  },

  async 'an answer from another place than the cursor is not believed'({ server, open }) {
    server.emit(topic, 1, 2, 3);
    server.askSteps.push(sends(subscribed(2), event(3)));
    deepEqual(await open().subscribe(topic, { cursor: 'e-1' }).outline(2), ['event 2', 'event 3']);
  },

  async 'data arrives as exact text'({ server, open }) {
    const odd = 'lisbon/"data":\\ é\\ud83d';
    server.emit(odd, ...ODD_DATA);
    server.emit(topic, ...ODD_DATA);
    const client = open();
    for (const seen of [client.subscribe(odd, START), client.subscribe(topic, START)]) {
      await seen.outline(ODD_DATA.length);
      deepEqual(
        seen.all.map(({ cursor, json }) => [cursor, json]),
        ODD_DATA.map((json, index) => [`e-${index + 1}`, json]),
      );
    }
  },

  async 'unknown frames and fields are ignored'({ server, open }) {
    const newer = [
      { type: 'news', topic, seq: 'soon' },
      { ...event(1), more: { data: 8 } },
      { more: { seq: 9, data: 9 }, ...event(2) },
    ];
    server.askSteps.push(sends(subscribed(0), ...newer));
    const seen = open().subscribe(topic, START);
    deepEqual(await seen.outline(2), events(2));
    deepEqual(
      seen.all.map(({ json }) => json),
      ['1', '2'],
    );
  },

  async 'a subscription with no cursor resumes from where it began'({ server, open }) {
    server.emit(topic, 1, 2, 3);
    server.askSteps.push(({ peer }) => {
      peer.send(subscribed(2));
      peer.socket.close(1012);
    });
    deepEqual(await open().subscribe(topic).outline(1), ['event 3']);
  },

  async 'last starts some events back'({ server, open }) {
    server.emit(topic, 1, 2, 3);
    deepEqual(await open().subscribe(topic, { last: 2 }).outline(2), ['event 2', 'event 3']);
  },

  async 'a reset is delivered in its place, and moves the cursor'({ server, open }) {
    server.emit(topic, ...range(10));
    server.askSteps.push(sends(reset(5), event(6), reset(9)));
    const seen = open().subscribe(topic, { cursor: 'old-70' });
    await seen.outline(3);
    lastPeer(server).socket.terminate();
    deepEqual(await seen.outline(4), ['reset 5', 'event 6', 'reset 9', 'event 10']);
    deepEqual([seen.all[0]?.cursor, seen.all[0]?.reason], ['e-5', 'expired']);
  },

  async 'a reset that the application does not handle is an error'({ server, open }) {
    server.askSteps.push(sends(reset(5), event(6)));
    const client = open();
    const seen = client.subscribe(topic, { ...START, ignore_resets: true });
    await seen.first();
    await client.sync();
    deepEqual(
      seen.all.map(({ type }) => type),
      ['error'],
    );
  },

  async 'overloaded and not_ready are asked again with the same cursor'({ server, open }) {
    server.emit(topic, 1, 2);
    server.askSteps.push(refuses('overloaded'), refuses('not_ready'));
    deepEqual(await open().subscribe(topic, { cursor: 'e-1' }).outline(1), ['event 2']);
    deepEqual(
      server.asked('subscribe').map(({ cursor }) => cursor),
      ['e-1', 'e-1', 'e-1'],
    );
  },

  async 'a refusal ends one subscription, and no other'({ server, open }) {
    server.askSteps.push(refuses('forbidden'));
    const client = open();
    const [refused, other] = [client.subscribe(topic), client.subscribe('lisbon/other', START)];
    deepEqual(await refused.outline(1), ['error forbidden']);
    server.emit('lisbon/other', 1);
    deepEqual(await other.outline(1), events(1));
  },

  async "a closed subscription's frames do not reach the next one"({ server, open }) {
    server.emit(topic, 1, 2, 3);
    server.askSteps.push(sends(subscribed(0), event(1)));
    const client = open();
    const first = client.subscribe(topic, START);
    client.subscribe('lisbon/other');
    await first.first();
    const peer = lastPeer(server);
    peer.socket.pause();
    await first.close();
    const second = client.subscribe(topic, START);
    await client.sync();
    peer.send(event(2));
    peer.socket.resume();
    deepEqual(await second.outline(3), events(3));
    deepEqual([first.all.length, client.troubles.all], [1, []]);
  },

  async 'one topic can be read from two cursors, and watched too'({ server, open }) {
    server.emit(topic, 1, 2, 3);
    const client = open();
    const late = client.subscribe(topic, { cursor: 'e-2' });
    const [early, watch] = [client.subscribe(topic, START), client.watch(topic)];
    deepEqual(await early.outline(3), events(3));
    deepEqual([await late.outline(1), await watch.outline(1)], [['event 3'], ['value 3']]);
  },

  async 'a watch resumes from its last value'({ server, open }) {
    server.emit(topic, 1, '2.50');
    const seen = open().watch(topic, { every_ms: 250 });
    equal((await seen.first()).json, '2.50');
    lastPeer(server).socket.terminate();
    server.emit(topic, 3, 4);
    deepEqual(await seen.outline(2), ['value 2', 'value 4']);
    const again = server.asked('watch')[1];
    deepEqual([again?.cursor, again?.every_ms], ['e-2', 250]);
  },

  async 'a watch is told that there is no value'({ server, open }) {
    const place = { topic, epoch: 'e' };
    server.askSteps.push(
      sends(
        { type: 'watching', ...place, head: 4 },
        { type: 'no_value', ...place, seq: 4, reason: 'expired' },
      ),
    );
    const { type, cursor, reason } = await open().watch(topic).first();
    deepEqual([type, cursor, reason], ['no_value', 'e-4', 'expired']);
  },

  async 'a token is sent first, and renewed on the same socket'({ t, server, open }) {
    server.tokenLifeMs = 2_000;
    const file = new TokenFile(t).renew();
    open({ token_file: file.path }).subscribe(topic);
    await until('it has subscribed', () => server.asked('subscribe').length > 0);
    equal(server.asks[0]?.token, file.token);
    file.renew();
    await until('the new token comes', () => server.asked('auth').at(-1)?.token === file.token);
    equal(server.peers.length, 1);
  },

  async 'a subscriber reports a refused token, and replaces it'({ t, server, open }) {
    server.emit(topic, 1);
    const file = new TokenFile(t).renew();
    server.refusedTokens.add(file.token);
    const client = open({ token_file: file.path });
    const seen = client.subscribe(topic, START);
    equal((await client.troubles.first()).code, 'unauthorized');
    file.renew();
    deepEqual(await seen.outline(1), events(1));
  },

  async 'a token function that fails is reported, and called again'({ t, server, open }) {
    server.emit(topic, 1);
    const file = new TokenFile(t);
    const client = open({ token_file: file.path });
    const [seen, published] = [client.subscribe(topic, START), client.publish(topic, 1)];
    equal((await client.troubles.first()).code, 'no_token');
    file.renew();
    deepEqual([await seen.outline(1), (await published).seq], [events(1), 1]);
  },

  async 'a subscriber shows its seals to the next replica'({ server, open }) {
    server.emit(topic, 1);
    server.askSteps.push(({ peer }) => {
      peer.send({ type: 'seal', home: 'lisbon', seal: 'lisbon:first' });
      peer.socket.close(1012);
    });
    await open().subscribe(topic, START).first();
    deepEqual(
      server.asked('heartbeat').map(({ seal }) => seal),
      ['', 'lisbon:first'],
    );
  },

  async 'a listed home is read over a socket of its own'({ t, server, open }) {
    const eu = await ScriptedServer.start(t);
    eu.emit('eu/a', 1);
    eu.emit('eu/b', 1);
    server.emit(topic, 1);
    const client = open({ homes: { eu: eu.addresses } });
    const all = [client.subscribe('eu/a', START), client.watch('eu/b'), client.watch(topic)];
    await Promise.all(all.map((seen) => seen.first()));
    ok(server.asks.every((ask) => !ask.topic?.startsWith('eu/')));
    await client.troubles.close();
    await until('closing the client has closed every socket', () =>
      [...eu.peers, ...server.peers].every(({ socket }) => socket.readyState === socket.CLOSED),
    );
  },

  async 'wrong_region ends a subscription or a watch, and names the regions'({ server, open }) {
    const regions = ['eu', 'frankfurt'];
    const client = open();
    for (const verb of ['subscribe', 'watch'] as const) {
      server.askSteps.push(refuses('wrong_region', { regions }));
      const report = await client[verb](topic).first();
      deepEqual([report.code, report.regions], ['wrong_region', regions]);
    }
  },

  async "a token's limit on topics is reported once, and asked again"({ server, open }) {
    server.emit(topic, 1);
    for (const verb of ['subscribe', 'watch'] as const) {
      server.askSteps.push(...range(2).map(() => refuses('overloaded', { limit: 'token' })));
      const client = open();
      equal((await client[verb](topic, verb === 'watch' ? {} : START).first()).seq, 1);
      deepEqual(
        client.troubles.all.map(({ code, limit }) => [code, limit]),
        [['overloaded', 'token']],
      );
    }
  },
};
