// Ann leaves and Bob comes, in every order in which an application may tell `useLantern` of that.

import { deepEqual } from 'node:assert/strict';
import { test } from 'node:test';
import { HOOKS, render } from './react.ts';

interface Step {
  user?: 'bob' | null;
  token?: 'ann2' | 'bob' | null;
}

/** Both lists in their own order, with either's next change first, or both in one render. */
function merges([a, ...as]: Step[], [b, ...bs]: Step[]): Step[][] {
  if (!a || !b) return [[a, ...as, b, ...bs].filter((step) => step !== undefined)];
  return [
    ...merges(as, [b, ...bs]).map((rest) => [a, ...rest]),
    ...merges([a, ...as], bs).map((rest) => [b, ...rest]),
    ...merges(as, bs).map((rest) => [{ ...a, ...b }, ...rest]),
  ];
}

const USERS: Step[][] = [[{ user: 'bob' }], [{ user: null }, { user: 'bob' }]];
const TOKENS: Step[][] = [[{ token: 'bob' }], [{ token: null }, { token: 'bob' }]];
const orders = (...first: Step[]) =>
  USERS.flatMap((users) => TOKENS.flatMap((tokens) => merges(users, [...first, ...tokens])));

const PAGE = `${HOOKS}
  // No wait before a retry.
  Math.random = () => 0;
  const turn = () => new Promise((done) => setTimeout(done));
  async function until(holds) {
    for (const end = Date.now() + 20_000; !holds(); await turn()) if (Date.now() > end) return false;
    return true;
  }

  function Client({ user, token, run }) {
    class WebSocket extends EventTarget {
      constructor() {
        super();
        queueMicrotask(() => this.dispatchEvent(new Event('open')));
      }
      send(text) {
        const { type, token } = JSON.parse(text);
        if (type !== 'auth') return;
        run.sent.push(user?.slice(0, 3) + ' used ' + token.split('.')[2]);
        queueMicrotask(() => this.dispatchEvent(new MessageEvent('message', { data: '{"type":"authed"}' })));
      }
      close() {}
    }
    run.lantern = useLantern({ addresses, user, token, WebSocket, onError: (e) => run.errors.push(e.message) });
  }

  function App() {
    const [props, set] = useState();
    window.show = (next) => flushSync(() => set(next));
    return props && <Client {...props} key={props.mount} />;
  }

  let runs = 0;
  /** Returns what went wrong, if anything did. */
  window.play = async ({ steps, form, subs, remounts, paired }) => {
    const run = { sent: [], errors: [] };
    const id = ++runs;
    const subOf = (name) => ({ ids: name + id, others: 'login|' + name + id })[subs];
    const jwt = (name) => 'h.' + btoa(JSON.stringify({ sub: subOf(name.slice(0, 3)), id, exp: 4e9 })) + '.' + name;
    const state = { mount: 0 };
    async function change(step) {
      Object.assign(state, step);
      const text = state.token && jwt(state.token);
      const given = text && paired ? { user: state.token.slice(0, 3) + id, jwt: text } : text;
      const token = given && form === 'function' ? async () => given : given;
      show({ user: state.user && state.user + id, token, run, mount: state.mount });
      await turn();
      if (form === 'function') await run.lantern?.renewToken().catch(() => {});
      await turn();
      if (remounts) state.mount++;
    }

    await change({ user: 'ann', token: 'ann' });
    if (subs !== 'ids') {
      if (!(await until(() => run.errors.join().includes('pass its \`sub\` as \`user\`')))) return 'no cure is named';
      for (const step of steps) await change(step);
      show(undefined);
      return run.sent[0];
    }
    if (!(await until(() => run.sent.includes('ann used ann')))) return 'Ann is locked out';
    if (run.errors.length > 0) return run.errors[0];
    for (const step of steps) await change(step);
    if (!(await until(() => run.sent.includes('bob used ' + state.token)))) return 'Bob is locked out';
    show(undefined);
    return run.sent.find((line) => /^(bob used ann|ann used bob)/.test(line));
  };`;

for (const form of ['text', 'function']) {
  for (const [promise, subs, paired] of [
    ["Bob uses his token and never Ann's, by its sub", 'ids', false],
    ['so he does if each token comes with its user', 'ids', true],
    ['a token with its user and no sub is never used', 'none', true],
    ['a token with its user and another sub is never used', 'others', true],
    ['a bare token with no sub is never used', 'none', false],
    ['a bare token whose sub is not the user is never used', 'others', false],
  ]) {
    test(`${promise}, in any order and however late, as ${form}`, async (t) => {
      const { page } = await render(t, { addresses: () => ['http://replica.invalid'] }, PAGE, {});
      await page.waitForFunction('window.show');
      for (const steps of [...orders(), ...orders({ token: 'ann2' })]) {
        for (const remounts of [false, true]) {
          const scene = { steps, form, subs, remounts, paired };
          const wrong = await page.evaluate(`play(${JSON.stringify(scene)})`);
          deepEqual({ ...scene, wrong }, { ...scene, wrong: undefined });
        }
      }
    });
  }
}
