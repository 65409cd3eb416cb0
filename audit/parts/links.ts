import { request } from '../clients/http.ts';
import { note } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import { ADMIN_TOKEN } from '../world/command.ts';

/** Only links fail in this part, so the relay's counters can be read after every scene. */
export async function playLinks(stage: Stage): Promise<void> {
  const { faults, nodes } = stage;
  const working = (name: string, play: () => Promise<unknown>) => counted(stage, name, false, play);
  const failing = (name: string, play: () => Promise<unknown>) => counted(stage, name, true, play);
  const serve = () => stage.served(nodes, () => sleep(7000));
  const survive = () => stage.survive([]);
  const hitting = (fate: 'carried' | 'dropped', play: () => Promise<unknown>) => async () => {
    const before = await stage.cluster.network.traffic();
    await play();
    const after = await stage.cluster.network.traffic();
    note(stage.run, 'staging', `datagrams were ${fate}`, true, after[fate] > before[fate]);
  };

  await working('calm', hitting('carried', serve));
  await working('a slow link', () => faults.delay(stage.link(), survive));
  await working(
    'a thin link',
    hitting('dropped', () => faults.cap(stage.link(), () => sleep(10_000))),
  );
  await working('2% of packets lost', () => faults.packetLoss('between regions', 2, serve));
  await working('datagrams out of order', () => faults.disorder(stage.link(), serve));
  await working('packets of 1,280 bytes', () =>
    faults.shrinkPackets(() => stayOnUdp(stage, serve)),
  );
  await working('15% of packets lost', () =>
    faults.packetLoss('between regions', 15, () => sleep(6000)),
  );
  await failing(
    'a cut link',
    hitting('dropped', () => stage.cutLink(survive)),
  );
  await failing('a link cut one way', () => faults.cutOneWay(stage.link(), survive));
  await failing('replicas without a way out', () => faults.confine(faults.frail, survive));
  await failing('a flapping link', () => faults.flap(stage.link(), 5));
  await failing('a region cut off', () => stage.isolate(7000));
  await failing(
    'TCP alone, and then a cut link',
    hitting('dropped', () =>
      faults.blockUdp(async () => {
        await survive();
        await stage.cutLink(survive);
      }),
    ),
  );
  await working('UDP again', hitting('carried', survive));
  await working('calm again', serve);
}

/** A trial sends padding by TCP, so the bytes alone do not show that no link has moved there. */
async function stayOnUdp({ all, cluster, run }: Stage, serve: () => Promise<void>): Promise<void> {
  await sleep(FAILOVER_MS);
  const before = await cluster.network.traffic();
  const served = serve();
  for (let second = 0; second < 7; second++) {
    await each(all, async ({ id, adminPort }) => {
      const { text } = await request(adminPort, '/v1/state', { token: ADMIN_TOKEN });
      const causes = JSON.stringify(JSON.parse(text).peers.tcp_causes);
      note(run, 'small-packets', `the regions that ${id} reaches by TCP`, '{}', causes);
    });
    await sleep(1000);
  }
  await served;
  const after = await cluster.network.traffic();
  const [udp, tcp] = [after.udpBytes - before.udpBytes, after.tcpBytes - before.tcpBytes];
  note(run, 'small-packets', `${udp} bytes by UDP are more than ${tcp} by TCP`, true, udp > tcp);
}

async function counted(
  stage: Stage,
  name: string,
  hasFallenSilent: boolean,
  play: () => Promise<unknown>,
): Promise<void> {
  await stage.shaken(name, play);
  await stage.load.census(name, hasFallenSilent);
}
