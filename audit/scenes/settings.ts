import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { command } from '../world/command.ts';

/** `serve` must stop, and name the setting. Its ports are taken too, so stopping alone shows nothing. */
export async function refuseBadSettings({ run, cluster, all, random }: Stage): Promise<void> {
  const replica = random.pick(all);
  const good = readFileSync(replica.file('yaml'), 'utf8');
  const without = (name: string) => good.replace(new RegExp(`^${name}:.*\n`, 'm'), '');
  const files = {
    cluster: without('cluster'),
    auth: without('auth'),
    client_tls: without('client_tls'),
    peer_tls: without('peer_tls'),
    retenshun: `retenshun: 1m\n${good}`,
  };
  const [config, data] = [join(cluster.folder, 'bad.yaml'), join(cluster.folder, 'unused')];
  for (const [setting, file] of Object.entries(files)) {
    writeFileSync(config, file);
    const { code, text } = await command(
      'serve',
      '--config',
      config,
      '--replica',
      replica.id,
      '--data',
      data,
    );
    note(
      run,
      'operation',
      `serve is refused for ${setting}: ${text}`,
      true,
      !!code && text.includes(setting),
    );
  }
}
