import { each } from '../wait.ts';
import { exec } from './disk.ts';

const PROTOCOLS = ['tcp', 'udp'];

/** Has the kernel drop packets to and from some ports for a while. Returns the protocols it hit. */
export async function losePackets(
  ports: number[],
  percent: number,
  meanwhile: () => Promise<unknown>,
): Promise<string[]> {
  const drop = (protocol: string, end: string) =>
    `add rule inet loss input ${protocol} ${end} { ${ports} } ` +
    `numgen random mod 100 < ${percent} counter name lost_${protocol} drop`;
  const rules = [
    'add table inet loss',
    ...PROTOCOLS.map((protocol) => `add counter inet loss lost_${protocol}`),
    'add chain inet loss input { type filter hook input priority 0; }',
    drop('tcp', 'dport'),
    drop('tcp', 'sport'),
    drop('udp', 'dport'),
  ];
  await exec('nft', [rules.join('; ')]);
  await meanwhile();
  const hit = await each(PROTOCOLS, async (protocol) => {
    const { stdout } = await exec('nft', [`list counter inet loss lost_${protocol}`]);
    return /packets [1-9]/.test(stdout) ? [protocol] : [];
  });
  await exec('nft', ['delete table inet loss']);
  return hit.flat();
}
