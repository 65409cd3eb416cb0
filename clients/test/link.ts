import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const PACKET_BYTES = 1460;

export interface Link {
  /** Leads to the server. */
  address: string;
  /** What the server has sent over it. */
  bytes: number;
  /** Towards each client. At 0 it takes nothing. */
  bytesPerSecond: number;
}

/** A viewer's link to a server on loopback. It passes on bytes as they are, so TLS crosses it. */
export async function startLink(t: { after(end: () => void): void }, to: string): Promise<Link> {
  const { protocol, hostname, port } = new URL(to);
  const link = { address: '', bytes: 0, bytesPerSecond: Number.POSITIVE_INFINITY };
  const sockets: Socket[] = [];
  const carry = async (far: Socket, near: Socket) => {
    let freeAtMs = 0;
    for await (const chunk of far) {
      for (let at = 0; at < chunk.length; at += PACKET_BYTES) {
        const packet = chunk.subarray(at, at + PACKET_BYTES);
        while (link.bytesPerSecond === 0 && !near.destroyed) await sleep(10);
        freeAtMs = Math.max(freeAtMs, Date.now()) + (1000 * packet.length) / link.bytesPerSecond;
        if (freeAtMs > Date.now() + 10) await sleep(freeAtMs - Date.now());
        link.bytes += packet.length;
        near.write(packet);
      }
    }
  };
  const server = createServer({ noDelay: true }, (near) => {
    const far = connect({ host: hostname, port: Number(port), noDelay: true });
    sockets.push(near, far);
    near.on('error', () => {}).on('close', () => far.destroy());
    near.pipe(far);
    void carry(far, near).then(
      () => near.end(),
      () => near.destroy(),
    );
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  link.address = `${protocol}//127.0.0.1:${(server.address() as AddressInfo).port}`;
  return link;
}
