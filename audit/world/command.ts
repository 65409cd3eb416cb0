import { sign } from '../clients/tokens.ts';
import { exec } from './disk.ts';

const GIVE_UP_MS = 60_000;

/** Outlasts every wrong clock. */
export const ADMIN_TOKEN = sign({ admin: true }, 5 * 365 * 86_400);

/** Runs `./lantern` as an operator would. The code is null if it had to be killed. */
export async function command(...words: string[]): Promise<{ code: number | null; text: string }> {
  const env = {
    ...process.env,
    JAVA_OPTS: '-Xmx128m -XX:TieredStopAtLevel=1',
    LANTERN_TOKEN: ADMIN_TOKEN,
  };
  const {
    code = 0,
    stdout,
    stderr,
  } = await exec('./lantern', words, { env, timeout: GIVE_UP_MS, killSignal: 'SIGKILL' }).catch(
    (failure) => failure,
  );
  return { code, text: `${stdout}${stderr}`.trim() };
}
