// Both publishers and a real replica, with a proxy between them that holds a request too long.

import { deepEqual, equal } from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import { after, before, describe, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { Publisher } from 'lantern-client';
import { outcomes } from '../typescript/test/fakes.ts';
import { Cluster } from './cluster.ts';
import { java } from './programs.ts';

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
});
after(() => cluster.stop());

const PUBLISHERS: Record<string, (address: string, topic: string) => Promise<string>> = {
  async TypeScript(address, topic) {
    const publisher = new Publisher({ addresses: [address], timeoutMs: 7_000 });
    const first = await outcomes([publisher.publish(topic, 1)]);
    return [first, await outcomes([publisher.publish(topic, 2)])].join('\n');
  },
  Java: (address, topic) =>
    java(fileURLToPath(new URL('GivesUp.java', import.meta.url)), address, topic),
};

describe('an event that was given up is not stored after a later one', { concurrency: 2 }, () => {
  for (const [language, publishTwo] of Object.entries(PUBLISHERS)) {
    test(language, async (t) => {
      const [replica] = cluster.addresses('lisbon');
      const topic = `lisbon/${language}`;
      await new Publisher({ addresses: [replica as string] }).publish('lisbon/warm', 0);
      let release: (() => Promise<Response>) | undefined;
      const proxy = createServer(async (request, response) => {
        const body = await text(request);
        const window = request.headers['lantern-window'] as string | undefined;
        const headers = window ? { 'lantern-window': window } : undefined;
        const pass = () => fetch(`${replica}/v1/publish`, { method: 'POST', headers, body });
        if (body.includes('"data":1') && window !== '0-0') release = pass;
        else
          await pass().then(async (reply) =>
            response.writeHead(reply.status).end(await reply.text()),
          );
      });
      await once(proxy.listen(0, '127.0.0.1'), 'listening');
      t.after(() => proxy.close().closeAllConnections());

      const address = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
      equal(await publishTwo(address, topic), 'outcome_unknown\n1');
      equal((await release?.())?.status, 503);
      const { events } = await (
        await fetch(`${replica}/v1/history?topic=${topic}&cursor=0`)
      ).json();
      deepEqual(events, [{ seq: 1, data: 2, time: events[0]?.time }]);
    });
  }
});
