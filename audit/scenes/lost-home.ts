import { request } from '../clients/http.ts';
import { gist } from '../clients/probes.ts';
import { openSocket } from '../clients/streams.ts';
import { epochOf, type Frame, note, type Run } from '../record.ts';
import { eventually } from '../wait.ts';
import type { Annex } from '../world/annex.ts';

const TOPIC = 'east/board';
const ANSWER_MS = 20_000;

/** A home loses its only disk, and numbers from 1 again, past a cursor that another region holds. */
export function loseHome(run: Run, annex: Annex): Promise<void> {
  /** Returns the last one's cursor. */
  const publish = async (count: number) => {
    const body = JSON.stringify(
      Array.from({ length: count }, (_, n) => ({ topic: TOPIC, data: n, key: `${count} ${n}` })),
    );
    let cursor = '';
    await eventually(ANSWER_MS, async () => {
      const { status, text } = await request(annex.port('east'), '/v1/publish', { body });
      if (status === 200) cursor = JSON.parse(text).at(-1).cursor;
      return status === 200;
    });
    return cursor;
  };
  const history = async (region: 'east' | 'west', cursor: string) => {
    const { status, text } = await request(
      annex.port(region),
      `/v1/history?topic=${TOPIC}&cursor=${cursor}`,
    );
    return status === 200
      ? `head ${JSON.parse(text).head}`
      : `${status} ${status && JSON.parse(text).error}`;
  };

  return annex.with(['auth: none'], async () => {
    const old = await publish(3);
    await eventually(ANSWER_MS, async () => (await history('west', old)) === 'head 3');
    const frames: Frame[] = [];
    const subscribe = { type: 'subscribe', topic: TOPIC, cursor: old };
    openSocket(
      annex.port('west'),
      [subscribe],
      (frame) => frame.type !== 'status' && frames.push(frame),
    );
    await eventually(ANSWER_MS, () => frames.length > 0);

    await annex.destroy('east');
    await annex.start('east');
    const fresh = await publish(5);
    note(
      run,
      'new-epoch',
      `${fresh} follows ${old} in another epoch`,
      true,
      !!fresh && epochOf(fresh) !== epochOf(old),
    );
    await eventually(ANSWER_MS, () => frames.some((frame) => 'seq' in frame && frame.seq === 5));
    note(
      run,
      'new-epoch',
      "another region's subscriber",
      'subscribed,unknown_cursor',
      frames.slice(0, 2).map(gist),
    );
    const last = frames.at(-1);
    note(run, 'new-epoch', 'where that subscriber ends', 5, last && 'seq' in last && last.seq);
    for (const region of ['east', 'west'] as const) {
      note(
        run,
        'new-epoch',
        `the old cursor in ${region}`,
        '410 unknown_cursor',
        await history(region, old),
      );
      note(run, 'new-epoch', `the new cursor in ${region}`, 'head 5', await history(region, fresh));
    }
  });
}
