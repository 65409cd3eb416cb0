import type { TLSSocket } from 'node:tls';
import { transportTo } from '../clients/transport.ts';
import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';

const RELOAD_MS = 10_000;

/** The check `not-dropped` shows that no connection suffers, and later restarts try the peers' files. */
export async function rotateCertificates({ run, cluster, all }: Stage): Promise<void> {
  await cluster.certificates.issue(all);
  await sleep(RELOAD_MS);
  await each(all, async (replica) => {
    const { id, clientPort } = replica;
    const serial = await serialOn(clientPort);
    note(run, 'rotation', `the certificate of ${id}`, cluster.certificates.clientSerial, serial);
    note(
      run,
      'rotation',
      `key troubles on ${id}`,
      0,
      (await replica.metrics())('lantern_key_troubles'),
    );
  });
}

function serialOn(port: number): Promise<string> {
  return new Promise((resolve) => {
    const socket = transportTo(port).connect(port, () => {
      resolve((socket as TLSSocket).getPeerCertificate().serialNumber);
      socket.destroy();
    });
    socket.on('error', ({ message }) => resolve(message));
  });
}
