import { execFile } from 'node:child_process';
import { readdirSync } from 'node:fs';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { ROOT } from './cluster.ts';

/** What a program prints. It rejects unless the program succeeds. */
export async function output(cwd: string, command: string, args: string[]): Promise<string> {
  return (await promisify(execFile)(command, args, { cwd, timeout: 300_000 })).stdout.trim();
}

/** Runs a Java source file against the publisher that the launcher built, and what it depends on. */
export function java(...args: string[]): Promise<string> {
  const lib = join(ROOT, 'server/target/app/lib');
  const jars = readdirSync(lib).filter((name) =>
    /^(lantern-client|jackson-core|jspecify)-/.test(name),
  );
  const script = 'source scripts/jdk.sh && use_jdk && exec "$JAVA_HOME/bin/java" -cp "$@"';
  return output(ROOT, 'bash', [
    '-c',
    script,
    'bash',
    jars.map((name) => join(lib, name)).join(':'),
    ...args,
  ]);
}
