import { execFile } from 'node:child_process';
import { readdirSync } from 'node:fs';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { ROOT } from './cluster.ts';

/** What a program prints. It rejects unless the program succeeds. */
export async function output(cwd: string, command: string, args: string[]): Promise<string> {
  return (await promisify(execFile)(command, args, { cwd, timeout: 300_000 })).stdout.trim();
}

/** Starts Java with the library that the launcher built, what it depends on, and any more jars. */
export function javaCommand(...more: string[]): [string, ...string[]] {
  const lib = join(ROOT, 'server/target/app/lib');
  const wanted = ['lantern-client', 'jackson-core', 'jspecify', ...more];
  const jars = readdirSync(lib).filter((jar) => wanted.some((name) => jar.startsWith(`${name}-`)));
  const script = 'source scripts/jdk.sh && use_jdk && exec "$JAVA_HOME/bin/java" -cp "$@"';
  return ['bash', '-c', script, 'bash', jars.map((name) => join(lib, name)).join(':')];
}

/** Runs a Java source file against that library. */
export function java(...args: string[]): Promise<string> {
  const [command, ...options] = javaCommand();
  return output(ROOT, command, [...options, ...args]);
}
