import { note } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { sleep } from '../wait.ts';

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

async function stayOnUdp({ cluster, run }: Stage, serve: () => Promise<void>): Promise<void> {
  await sleep(FAILOVER_MS);
  const before = await cluster.network.traffic();
  await serve();
  const after = await cluster.network.traffic();
  const [udp, tcp] = [after.udpBytes - before.udpBytes, after.tcpBytes - before.tcpBytes];
  note(
    run,
    'small-packets',
    `${tcp} bytes by TCP are under 2% of ${udp} by UDP`,
    true,
    tcp < udp / 50,
  );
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
