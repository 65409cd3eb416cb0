import { readFileSync } from 'node:fs';
import { request } from '../clients/http.ts';
import { note, type Run } from '../record.ts';
import { eventually, sleep } from '../wait.ts';
import type { Annex } from '../world/annex.ts';

const ANSWER_MS = 20_000;

/** A replica of another cluster comes up at the address of one of this cluster's. */
export function mixClusters(run: Run, annex: Annex): Promise<void> {
  const publish = async (on: 'east' | 'west', home: string) => {
    const body = JSON.stringify({ topic: `${home}/names`, data: 1 });
    return (await request(annex.port(on), '/v1/publish', { body })).status;
  };
  return annex.with(['auth: none'], async () => {
    const isTaken = await eventually(
      ANSWER_MS,
      async () => (await publish('west', 'east')) === 200,
    );
    note(run, 'cluster-name', 'a publish crosses while the names agree', true, isTaken);

    await annex.destroy('west');
    annex.configure(['auth: none'], 'violet');
    await annex.start('west');
    for (const [region, other] of [
      ['east', 'violet'],
      ['west', '"annex"'],
    ] as const) {
      const isSaid = () => readFileSync(annex.file(`${region}.log`), 'utf8').includes(other);
      note(
        run,
        'cluster-name',
        `${region} logs ${other}`,
        true,
        await eventually(ANSWER_MS, isSaid),
      );
    }
    await sleep(3000);
    note(
      run,
      'cluster-name',
      "a publish to the other cluster's east",
      503,
      await publish('west', 'east'),
    );
    note(
      run,
      'cluster-name',
      "a publish to the other cluster's west",
      503,
      await publish('east', 'west'),
    );
    const { status } = await request(annex.port('west'), '/v1/history?topic=east/names&cursor=0');
    note(run, 'cluster-name', "a read of the other cluster's event", 503, status);
  });
}
