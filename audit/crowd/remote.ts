import { fork } from 'node:child_process';
import type { Call, Roles, Setup } from './worker.ts';

/** Starts a worker. A call to one of its roles' methods runs there, and fails if it has died. */
export function startWorker(setup: Setup): Roles {
  const child = fork(new URL('worker.ts', import.meta.url), [JSON.stringify(setup)], {
    serialization: 'advanced',
  });
  const waiting: ((result: unknown) => void)[] = [];
  const death = new Promise((_, reject) =>
    child.on('exit', (code) => reject(new Error(`the audit's ${setup.name} ended with ${code}`))),
  );
  child.on('message', ({ id, result }: { id: number; result: unknown }) => waiting[id]?.(result));
  const call = (role: Call['role'], method: string, args: unknown[]) => {
    const answer = new Promise((resolve) => {
      child.send({ id: waiting.push(resolve) - 1, role, method, args } satisfies Call);
    });
    return Promise.race([answer, death]);
  };
  const roleNamed = (role: Call['role']) =>
    new Proxy(
      {},
      {
        get:
          (_, method: string) =>
          (...args: unknown[]) =>
            call(role, method, args),
      },
    );
  return new Proxy({} as Roles, { get: (_, role: Call['role']) => roleNamed(role) });
}
