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
    const address = cluster.hosts.move(replica);
    const isSentTo = await countPackets(address, replica.peerPort);
    replica.start();
    const question = `${replica.id} is sent to at ${address}`;
    note(run, 'addresses', question, true, await eventually(REDIAL_MS, isSentTo));
    await cluster.recover(`the move of ${replica.id}`);
  }
  await stage.survive([]);
}

/** Either end may open a connection, so the others' new lookup may show only in their datagrams. */
async function countPackets(address: string, port: number): Promise<() => Promise<boolean>> {
  const chain = `inet moves to_${address.replaceAll('.', '_')}`;
  const rules = [
    'add table inet moves',
    `add chain ${chain} { type filter hook input priority 0; }`,
    `add rule ${chain} ip daddr ${address} meta l4proto { tcp, udp } th dport ${port} counter`,
  ];
  await exec('nft', [rules.join('; ')]);
  return async () => /packets [1-9]/.test((await exec('nft', [`list chain ${chain}`])).stdout);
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
