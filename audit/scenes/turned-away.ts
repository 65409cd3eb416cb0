import { request } from '../clients/http.ts';
import { gist } from '../clients/probes.ts';
import { openSocket } from '../clients/streams.ts';
import { TOKEN } from '../clients/tokens.ts';
import { note, type Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import type { Annex } from '../world/annex.ts';
import type { Replica } from '../world/replica.ts';

const ANSWER_MS = 5000;
/** A replica keeps 1,000 open files for itself, and 4 for each other replica. */
const OPEN_FILES = 1604;
const ROOM = 600;

/** The first thing that a new WebSocket gets for its subscription: a frame, or a close code. */
function subscribe(port: number, topic: string): Promise<string | number> {
  return new Promise((resolve) => {
    const headers = { authorization: `Bearer ${TOKEN}` };
    const socket = openSocket(
      port,
      [{ type: 'subscribe', topic }],
      (frame) => frame.type !== 'status' && resolve(gist(frame)),
      headers,
    );
    void Promise.race([socket.closed, sleep(ANSWER_MS, 'nothing')]).then(resolve);
  });
}

async function listen(port: number, topic: string): Promise<string> {
  const events = request(port, `/v1/events?topic=${topic}`, { isNewConnection: true });
  const reply = await Promise.race([events, sleep(ANSWER_MS, undefined)]);
  return reply ? `${reply.status} ${reply.text.trim().replace(/\d+/, 'N')}` : 'still open';
}

async function publish(port: number, topic: string): Promise<string> {
  const body = JSON.stringify({ topic, data: 1 });
  const { status, text } = await request(port, '/v1/publish', {
    body,
    isNewConnection: true,
  });
  return `${status} ${status ? (JSON.parse(text).error ?? 'stored') : text}`;
}

/** Asks a replica that has just been sent SIGTERM, and has enough subscribers to take all of `drain`. */
export async function askWhileDraining(run: Run, replica: Replica): Promise<void> {
  const [port, topic] = [replica.clientPort, `${replica.region}/probe/a`];
  const ask = async (half: string, expected: string) => {
    const answers = await Promise.all([
      replica.readiness(),
      publish(port, topic),
      listen(port, topic),
    ]);
    const question = `/readyz, a publish and an event stream in the ${half} half of a drain`;
    note(run, 'operation', question, [503, expected, '200 retry: N'], answers);
  };
  await eventually(ANSWER_MS, async () => (await replica.readiness()) !== 200);
  await Promise.all([
    ask('first', '200 stored'),
    sleep(run.settings.drainMs * 0.6).then(() => ask('second', '503 not_ready')),
  ]);
}

export function fillReplica(run: Run, annex: Annex): Promise<void> {
  const [port, topic] = [annex.port('east'), 'east/a'];
  return annex.with(['auth: none'], async () => {
    await annex.destroy('east');
    await annex.start('east', OPEN_FILES);
    await eventually(ANSWER_MS, async () => (await publish(port, topic)) === '200 stored');
    const answers = [];
    for (let n = 0; n < ROOM + 20; n++) answers.push(await subscribe(port, topic));
    note(run, 'operation', 'subscribers, until a replica is full', 'subscribed,1013', [
      ...new Set(answers),
    ]);
    note(
      run,
      'operation',
      'an event stream on a full replica',
      '200 retry: N',
      await listen(port, topic),
    );
    note(run, 'operation', 'a publish on a full replica', '200 stored', await publish(port, topic));
  });
}

export function askForUnheardHome(run: Run, annex: Annex): Promise<void> {
  const port = annex.port('west');
  return annex.with(['auth: none'], async () => {
    await Promise.all([annex.destroy('east'), annex.destroy('west')]);
    await annex.start('west');
    note(
      run,
      'protocol',
      'a home that was never heard',
      'not_ready',
      await subscribe(port, 'east/a'),
    );
    note(run, 'protocol', 'its own home meanwhile', 'subscribed', await subscribe(port, 'west/a'));
    note(
      run,
      'protocol',
      'a publish to a home that was never heard',
      503,
      Number.parseInt(await publish(port, 'east/a'), 10),
    );
  });
}
