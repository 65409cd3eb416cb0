import type { Random } from '../random.ts';
import { answerTo, type Connection, epochOf, now, type Run } from '../record.ts';
import { eventually } from '../wait.ts';
import { openEvents, openSocket } from './streams.ts';
import { TOKEN } from './tokens.ts';
import type { Address } from './transport.ts';

const LEFT_MS = 600;
const GIVE_UP_MS = 20_000;

/** Resumes from a cursor that is about to expire, and hangs up once its replay has ended. */
export async function resumeAtLastMoment(
  run: Run,
  node: Address,
  topics: string[],
  random: Random,
): Promise<void> {
  const sentAt = now() - run.settings.retentionMs + LEFT_MS;
  if (sentAt < (run.publishes[0]?.at ?? Infinity)) return;
  const publish = run.publishes.findLast(
    ({ at, status, attempts }) =>
      at < sentAt && status === 200 && topics.includes(attempts[0]?.topic ?? ''),
  );
  const { topic, seq, cursor } = (publish && answerTo(publish, 0)) ?? {};
  if (!topic || !seq || !cursor) return;

  const ask = { topic, cursor: `${epochOf(cursor)}-${seq - 1}` };
  const connection: Connection = {
    client: 'last-moment',
    replica: node.id,
    transport: random.percent(35) ? 'sse' : 'ws',
    slow: false,
    isBrief: true,
    asks: [ask],
    frames: [],
    at: now(),
    until: 0,
  };
  let head = Infinity;
  const listen = (frame: Connection['frames'][number]) => {
    if (connection.until) return;
    connection.frames.push(frame);
    if (frame.type === 'subscribed') head = frame.head;
    if (['reset', 'error'].includes(frame.type) || ('seq' in frame && frame.seq >= head))
      connection.until = now();
  };
  const stream =
    connection.transport === 'sse'
      ? openEvents(node.clientPort, [ask], TOKEN, listen)
      : openSocket(node.clientPort, [{ type: 'subscribe', ...ask }], listen, {
          authorization: `Bearer ${TOKEN}`,
        });
  void stream.asked.then((askedAt) => Object.assign(connection, { askedAt }));
  void stream.closed.then((closedWith) => {
    if (!connection.until) Object.assign(connection, { until: now(), closedWith });
  });
  await eventually(GIVE_UP_MS, () => !!connection.until);
  connection.until ||= now();
  stream.close();
  run.connections.push(connection);
}
