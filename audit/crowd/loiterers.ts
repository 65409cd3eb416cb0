import type { Socket } from 'node:net';
import { now } from '../record.ts';
import { each } from '../wait.ts';
import { HALVES, type Half, TLS_HALVES, UNREAD } from './halves.ts';

const ARRIVING_AT_ONCE = 25;
const GATHER_MS = 15_000;
const GIVE_UP_MS = 5000;

/** Sockets that send half of something and then wait, as clients on dying networks do. */
export class Loiterers {
  readonly #sockets: Socket[] = [];

  /** Returns how many got as far as sending it. The replica may close them as it likes. */
  async gather(port: number, name: string, count: number): Promise<number> {
    const half = { ...HALVES, ...TLS_HALVES, ...UNREAD }[name];
    const end = now() + GATHER_MS;
    let [started, sent] = [0, 0];
    await each(Array.from({ length: ARRIVING_AT_ONCE }), async () => {
      while (half && started++ < count && now() < end) if (await this.#open(port, half)) sent++;
    });
    return sent;
  }

  async disperse(): Promise<void> {
    for (const socket of this.#sockets.splice(0)) socket.destroy();
  }

  #open(port: number, half: Half): Promise<boolean> {
    return new Promise((resolve) => {
      const socket = half(port, () => resolve(true));
      socket.on('error', () => socket.destroy());
      socket.on('close', () => resolve(false));
      setTimeout(resolve, GIVE_UP_MS, false);
      this.#sockets.push(socket);
    });
  }
}
