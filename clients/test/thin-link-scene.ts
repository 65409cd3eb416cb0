// slow-page.test.ts runs this in a network of its own, since it slows the loopback device.

import { equal, ok } from 'node:assert/strict';
import { execSync } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { readlinkSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';
import { Lantern, Publisher } from '../typescript/src/index.ts';
import { range } from '../typescript/test/fakes.ts';
import { until } from './cluster.ts';
import { startWithTls } from './tls-replica.ts';

const BOARD = 'lisbon/acme/board';
const WIDGETS = range(12).map((n) => `lisbon/acme/widget${n}`);

class RefusedSocket extends WebSocket {
  constructor(url: string) {
    super(url.replace('/v1/ws', '/refused'));
  }
}

/** Sends what leaves that port through one queue of 400 kbit/s and half a second. */
const slowDown = (port: string) =>
  execSync(`tc qdisc add dev lo root handle 1: htb &&
    tc class add dev lo parent 1: classid 1:1 htb rate 400kbit quantum 1514 &&
    tc qdisc add dev lo parent 1:1 bfifo limit 25000 &&
    tc filter add dev lo parent 1: u32 match ip sport ${port} 0xffff flowid 1:1`);

test('a board opens beside twelve widgets of 19 kB that change each second', async (t) => {
  const isShared =
    readlinkSync('/proc/self/ns/net') === readlinkSync(`/proc/${process.ppid}/ns/net`);
  equal(isShared, false, 'start it with unshare --net');
  execSync('ip link set lo up mtu 1500 gso_max_segs 1');
  const { address, store } = await startWithTls(t);
  await store(BOARD, '0');
  slowDown(new URL(address).port);
  let head = 1;
  const backend = new Publisher({ addresses: [address], timeoutMs: 5000 });
  const timer = setInterval(() => {
    const sent = WIDGETS.map((topic) => backend.publish(topic, randomBytes(9500).toString('hex')));
    const edit = backend.publish(BOARD, 1).then(({ seq }) => {
      head = seq;
    });
    void Promise.allSettled([...sent, edit]);
  }, 1000);
  const lantern = new Lantern({ addresses: [address], WebSocket: RefusedSocket, onError() {} });
  t.after(() => {
    clearInterval(timer);
    lantern.close();
  });
  let [values, edits] = [0, 0];
  for (const topic of WIDGETS) {
    lantern.watch(topic, { everyMs: 1000, onNoValue() {}, onValue: () => values++ });
  }
  await sleep(25_000);
  ok(values > 0, 'the widgets got nothing');

  lantern.follow(BOARD, { load: () => head, onEvent: () => edits++ });

  await until('the board has an edit', () => edits > 0);
});
