import { deepEqual, equal, notEqual } from 'node:assert/strict';
import { failure } from '../typescript/test/fake-home.ts';
import type { Cases } from './scene.ts';

const homes = (lisbon: string, sydney: string) => () =>
  Response.json({ homes: { lisbon, sydney } }, { status: 424 });

export const REVOKING: Cases = {
  async 'a revocation is repeated until every home has stored it'({ server, open }) {
    server.postSteps.push(
      homes('stored', 'home_unreachable'),
      () => new Response('<h1>Welcome</h1>'),
      () => undefined,
      homes('not_ready', 'stored'),
    );
    const whom = { sub: 'u42', before: 1_700_000_000 };
    equal((await open().revoke(whom)).type, 'done');
    deepEqual(
      server.posts.map(({ path, body }) => [path, JSON.parse(body)]),
      Array(4).fill(['/v1/revoke', whom]),
    );
    notEqual(server.posts[0]?.address, server.posts[1]?.address);
  },

  async 'a repeated revocation keeps the time of its first answer'({ server, open }) {
    for (const before of [1_700_000_000, 1_700_000_009]) {
      const answer = { homes: { lisbon: 'home_unreachable' }, before };
      server.postSteps.push(() => Response.json(answer, { status: 424 }));
    }
    server.afterPostSteps = () => Response.json({ homes: { lisbon: 'stored' } });
    equal((await open().revoke({ sub: 'u42' })).type, 'done');
    deepEqual(
      server.posts.map(({ body }) => JSON.parse(body).before),
      [undefined, 1_700_000_000, 1_700_000_000],
    );
  },

  async 'a revocation covers the tokens from earlier in its own second'({ server, open }) {
    server.afterPostSteps = () => Response.json({ homes: { lisbon: 'stored' } });
    equal((await open().revoke({ sub: 'u42', before: 1_700_000_000.25 })).type, 'done');
    deepEqual(
      server.posts.map(({ body }) => JSON.parse(body).before),
      [1_700_000_001],
    );
  },

  async 'a home that lacks a revocation counts though later answers omit it'({ server, open }) {
    server.postSteps.push(homes('stored', 'home_unreachable'));
    server.afterPostSteps = () => Response.json({ homes: { lisbon: 'stored' } });
    equal((await open({ timeout_ms: 3_000 }).revoke({ jti: '9f' })).code, 'home_unreachable');
  },

  async 'a revocation that a home lacks in the end is an error'({ server, open }) {
    server.afterPostSteps = homes('stored', 'home_unreachable');
    equal((await open({ timeout_ms: 1_000 }).revoke({ jti: '9f' })).code, 'home_unreachable');
  },

  async 'a revocation that is forbidden is not repeated'({ server, open }) {
    server.afterPostSteps = () => failure(403, 'forbidden');
    deepEqual([(await open().revoke({ sub: 'u42' })).code, server.posts.length], ['forbidden', 1]);
  },
};
