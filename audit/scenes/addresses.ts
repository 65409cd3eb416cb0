import { connect } from 'node:net';
import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, eventually } from '../wait.ts';
import { exec } from '../world/disk.ts';

/** Well under the 30 s for which a JVM remembers an address by default. */
const REDIAL_MS = 10_000;
const UNLISTED_ADDRESS = '127.0.2.1';

/** One replica is replaced twice in a row, so that the others have only just looked its name up. */
export async function moveMachines(stage: Stage): Promise<void> {
  const { run, cluster, faults, random } = stage;
  const replaced = random.pick(faults.frail);
  for (const replica of [replaced, replaced, ...cluster.inside('sydney')]) {
    await (replica === replaced ? faults.damage(replica, ['empty disk']) : faults.kill([replica]));
    const address = `${cluster.hosts.move(replica)}:${replica.peerPort}`;
    replica.start();
    const isDialled = await eventually(REDIAL_MS, async () => {
      const { stdout } = await exec('ss', ['-Htn', 'state', 'established', 'dst', address]);
      return stdout !== '';
    });
    note(run, 'addresses', `${replica.id} is dialled at ${address}`, true, isDialled);
    await cluster.recover(`the move of ${replica.id}`);
  }
  await stage.survive([]);
}

export async function bindEverywhere(stage: Stage): Promise<void> {
  const replica = stage.random.pick(stage.cluster.inside('lisbon'));
  const ports = [replica.clientPort, replica.peerPort, replica.adminPort];
  const ask = async (how: string, expected: boolean) => {
    const question = `${replica.id} listens on an unlisted address, ${how}`;
    note(
      stage.run,
      'addresses',
      question,
      ports.map(() => expected),
      await each(ports, isListening),
    );
  };
  await ask('by default', false);
  await stage.faults.terminate(replica);
  replica.start('--bind', '0.0.0.0');
  await replica.rejoin();
  await ask('with --bind 0.0.0.0', true);
  await stage.survive([]);
}

function isListening(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const socket = connect(port, UNLISTED_ADDRESS, () => {
      socket.destroy();
      resolve(true);
    });
    socket.on('error', () => resolve(false));
  });
}
