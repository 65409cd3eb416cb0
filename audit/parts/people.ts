import { request } from '../clients/http.ts';
import { Person, rosterOf } from '../clients/person.ts';
import { sign } from '../clients/tokens.ts';
import { note, now } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, eventually, sleep } from '../wait.ts';

const AFTER_A_CHANGE_MS = 10_000;
const AFTER_AN_ELECTION_MS = 20_000;
const LISTED_WHEN_LOST_MS = 30_000;

/** Users are revoked, and tabs share a roster, on every node. */
export async function playPeople(stage: Stage): Promise<void> {
  await revoke(stage);
  await gather(stage);
}

async function revoke(stage: Stage): Promise<void> {
  const { all, faults, nodes, run } = stage;
  const topic = 'lisbon/people/plans';
  const dismissed = nodes.map((node) => new Person('dismissed', topic, node));
  const others = nodes.map((node) => new Person('other', topic, node));
  const mustBeOut = (when: string) =>
    each(dismissed, async ({ node, token, servedAt, refusedAt = 0 }) => {
      const body = JSON.stringify({ topic, data: 1 });
      const read = await request(node.clientPort, `/v1/history?topic=${topic}`, { token });
      const written = await request(node.clientPort, '/v1/publish', { token, body });
      note(
        run,
        'revoked',
        `a read and a publish on ${node.id} ${when}`,
        [401, 401],
        [read.status, written.status],
      );
      note(run, 'revoked', `a tab on ${node.id} is served ${when}`, false, servedAt > refusedAt);
    });

  await stage.scene('a user is revoked', async () => {
    const areIn = () => [...dismissed, ...others].every(({ rosters }) => rosters > 0);
    note(run, 'staging', 'every tab is in', true, await eventually(AFTER_AN_ELECTION_MS, areIn));
    const { status } = await request(stage.random.pick(nodes).clientPort, '/v1/revoke', {
      token: sign({ revoke: true }, 60),
      body: '{"sub":"dismissed"}',
    });
    const storedAt = now();
    note(run, 'revoked', 'the answer to the call', 200, status);
    await each(dismissed, async (tab) => {
      const { text } = await request(tab.node.clientPort, `/v1/history?topic=${topic}`);
      await sleep(3000);
      const isInTime = (tab.refusedAt ?? now()) <= storedAt + 1000 + JSON.parse(text).lag_ms;
      note(run, 'revoked', `the tab on ${tab.node.id} is closed in time`, true, isInTime);
    });
  });
  await mustBeOut('at first');
  await stage.scene('every process restarts', async () => {
    await faults.kill(nodes);
    await faults.reboot(all);
  });
  await stage.scene('disks are replaced', () =>
    each(faults.frail, (replica) => faults.damage(replica, ['empty disk'])),
  );
  await sleep(FAILOVER_MS);
  await mustBeOut('after restarts and empty disks');
  note(
    run,
    'revoked',
    "other users' tabs that were refused",
    0,
    others.filter(({ refusedAt }) => refusedAt).length,
  );
  for (const tab of [...dismissed, ...others]) tab.vanish('with a reset');
}

async function gather(stage: Stage): Promise<void> {
  const { cluster, faults, nodes, random, run } = stage;
  const tabs = [...nodes, ...nodes].map(
    (node, n) => new Person(`u${n}`, 'sydney/people/board', node),
  );
  const agree = async (when: string, withinMs: number) => {
    for (const tab of tabs) tab.changeState();
    await eventually(withinMs, () => tabs.every(({ roster }) => roster === rosterOf(tabs)));
    for (const { node, roster } of tabs) {
      note(run, 'rosters', `a roster on ${node.id} ${when}`, rosterOf(tabs), roster);
    }
  };

  await stage.scene('tabs join', () => agree('at first', AFTER_AN_ELECTION_MS));
  for (const replica of cluster.inside('sydney')) {
    await stage.scene(`${replica.id} is killed`, () =>
      faults.kill([replica]).then(() => sleep(FAILOVER_MS)),
    );
    await agree(`after ${replica.id} was killed`, AFTER_A_CHANGE_MS);
  }
  await stage.scene('a region cut off', () => stage.isolate(7000));
  await agree('after a cut', AFTER_A_CHANGE_MS);
  await stage.scene('every tab reconnects elsewhere', async () => {
    for (const tab of tabs) tab.moveTo(random.pick(nodes));
    await agree('after a storm', AFTER_A_CHANGE_MS);
  });
  await stage.scene('two tabs vanish', async () => {
    const whole = rosterOf(tabs);
    tabs.pop()?.vanish('in silence');
    tabs.pop()?.vanish('with a reset');
    await sleep(LISTED_WHEN_LOST_MS - 1000);
    note(run, 'rosters', 'a roster after 29 s', whole, tabs[0]?.roster);
    await agree('after 30 s', AFTER_A_CHANGE_MS + 1000);
  });
  for (const tab of tabs) tab.vanish('with a reset');
}
