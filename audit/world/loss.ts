import { exec } from './disk.ts';

/** Has the kernel drop packets to and from some ports for a while. Returns how many it did. */
export async function losePackets(
  ports: number[],
  percent: number,
  meanwhile: () => Promise<unknown>,
): Promise<number> {
  const drop = `{ ${ports} } numgen random mod 100 < ${percent} counter name dropped drop`;
  const rules = [
    'add table inet loss',
    'add counter inet loss dropped',
    'add chain inet loss input { type filter hook input priority 0; }',
    `add rule inet loss input tcp dport ${drop}`,
    `add rule inet loss input tcp sport ${drop}`,
  ];
  await exec('nft', [rules.join('; ')]);
  await meanwhile();
  const { stdout } = await exec('nft', ['list counter inet loss dropped']);
  await exec('nft', ['delete table inet loss']);
  return Number(/packets (\d+)/.exec(stdout)?.[1]);
}
