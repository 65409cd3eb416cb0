import { equal, rejects } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { createServer } from 'node:https';
import type { AddressInfo } from 'node:net';
import { test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import { Publisher } from '../src/index.ts';

test(
  'a publish to a server that it does not trust is known not to be stored',
  knownBug('untrusted-certificate-leaves-doubt'),
  async (t) => {
    const words = 'req -x509 -newkey rsa:2048 -nodes -subj /CN=stranger -keyout -'.split(' ');
    const pem = execFileSync('openssl', words, { stdio: 'pipe' });
    let requests = 0;
    const server = createServer({ key: pem, cert: pem }, () => requests++);
    await once(server.listen(0, '127.0.0.1'), 'listening');
    t.after(() => server.close());
    const address = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;

    const publish = new Publisher({ addresses: [address], timeoutMs: 1000 }).publish(
      'lisbon/board',
      1,
    );

    await rejects(publish, { code: 'unreachable' });
    equal(requests, 0);
  },
);
