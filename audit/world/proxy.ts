/** A process that carries nodes' connections and datagrams, and delays, caps, holds or drops them. */
import { createSocket } from 'node:dgram';
import { connect, createServer, type Socket } from 'node:net';
import { now } from '../record.ts';
import { sleep } from '../wait.ts';
import { watchOwnStalls } from './stalls.ts';

export interface Route {
  port: number;
  targetPort: number;
  /** The names of the wires that each direction crosses, in order. Routes may share them. */
  out: string[];
  back: string[];
}

export interface Condition {
  isCut: boolean;
  delayMs: number;
  /** 0 for no cap. */
  capKbit: number;
  isUdpBlocked: boolean;
  /** Datagrams over this rate are dropped with no queue. 0 for no limit. */
  policedKbit: number;
  /** Larger IP packets are dropped, with no ICMP. */
  packetBytes: number;
  /** This share of the datagrams is overtaken by later ones, and as many arrive twice. */
  disorderPercent: number;
}

/** What has crossed so far. `carried` and `dropped` count datagrams. */
export interface Traffic {
  carried: number;
  dropped: number;
  udpBytes: number;
  tcpBytes: number;
}

export type Order = { routes: Route[] } | { wires: string[]; change: Partial<Condition> };

const PACKET_BYTES = 1500;
const UDP_HEADER_BYTES = 28;
const WINDOW_BYTES = 2 << 20;
/** A capped wire drops a datagram that would wait longer. */
const QUEUE_MS = 100;
const OVERTAKEN_MS = 10;
const BURST_MS = 50;

const traffic: Traffic = { carried: 0, dropped: 0, udpBytes: 0, tcpBytes: 0 };

class Wire {
  condition: Condition = {
    isCut: false,
    delayMs: 0,
    capKbit: 0,
    isUdpBlocked: false,
    policedKbit: 0,
    packetBytes: PACKET_BYTES,
    disorderPercent: 0,
  };
  #freeAt = 0;
  #policedUntil = 0;
  #inOrder = Promise.resolve();

  /** Waits for the packet's turn, so that connections share a cap evenly. */
  async admit(bytes: number): Promise<void> {
    if (!this.condition.capKbit) return;
    const waitMs = this.#enqueue(bytes);
    if (waitMs > 10) await sleep(waitMs);
  }

  /** Datagrams share the cap with connections. A cut loses them, even those already on the wire. */
  send(bytes: number, deliver: () => void): void {
    const { capKbit, delayMs, disorderPercent, packetBytes } = this.condition;
    if (bytes > packetBytes) return;
    if (this.#isPoliced(bytes) || (capKbit && this.#freeAt > now() + QUEUE_MS)) {
      traffic.dropped++;
      return;
    }
    const due = now() + delayMs + (capKbit && this.#enqueue(bytes));
    const arrive = () => {
      if (this.condition.isCut || this.condition.isUdpBlocked) traffic.dropped++;
      else deliver();
    };
    const isDisordered = () => Math.random() * 100 < disorderPercent;
    const arriveLate = () => setTimeout(arrive, OVERTAKEN_MS);
    this.#inOrder = this.#inOrder.then(async () => {
      if (due > now()) await sleep(due - now());
      if (isDisordered()) arriveLate();
      else arrive();
      if (isDisordered()) arriveLate();
    });
  }

  #isPoliced(bytes: number): boolean {
    const { policedKbit } = this.condition;
    if (!policedKbit) return false;
    if (this.#policedUntil > now() + BURST_MS) return true;
    this.#policedUntil = Math.max(this.#policedUntil, now()) + (bytes * 8) / policedKbit;
    return false;
  }

  /** Returns how long the packet takes to leave a capped wire. */
  #enqueue(bytes: number): number {
    this.#freeAt = Math.max(this.#freeAt, now()) + (bytes * 8) / this.condition.capKbit;
    return this.#freeAt - now();
  }

  /** A cut holds bytes, even those of a sender that gave up, and lets them through on healing. */
  async pass(): Promise<void> {
    while (this.condition.isCut) await sleep(20);
  }
}

const wires = new Map<string, Wire>();

function wire(name: string): Wire {
  const found = wires.get(name) ?? new Wire();
  wires.set(name, found);
  return found;
}

async function carry(source: Socket, sink: Socket, path: Wire[]): Promise<void> {
  let delivered: Promise<unknown> = Promise.resolve();
  let heldBytes = 0;
  const later = (act: () => unknown) => {
    const due = path.reduce((at, via) => at + via.condition.delayMs, now());
    delivered = delivered.then(async () => {
      if (due > now()) await sleep(due - now());
      for (const via of path) await via.pass();
      await act();
    });
  };
  try {
    for await (const chunk of source as AsyncIterable<Buffer>) {
      const step = path.some((via) => via.condition.capKbit) ? PACKET_BYTES : chunk.length;
      for (let offset = 0; offset < chunk.length; offset += step) {
        const packet = chunk.subarray(offset, offset + step);
        for (const via of path) await via.admit(packet.length);
        heldBytes += packet.length;
        later(async () => {
          await new Promise((written) => sink.write(packet, written));
          heldBytes -= packet.length;
          traffic.tcpBytes += packet.length;
        });
      }
      if (heldBytes > WINDOW_BYTES) await delivered;
    }
  } catch {
    // A reset travels like a close.
  }
  later(() => sink.destroy());
}

function listen(route: Route): void {
  const [out, back] = [route.out.map(wire), route.back.map(wire)];
  createServer({ noDelay: true }, (dialler) => {
    const target = connect({ host: '127.0.0.1', port: route.targetPort, noDelay: true });
    for (const socket of [dialler, target]) socket.on('error', () => socket.destroy());
    void carry(dialler, target, out);
    void carry(target, dialler, back);
  }).listen(route.port, '127.0.0.1');

  // No datagram is answered: each direction goes to the address in its sender's config.
  const socket = createSocket({ type: 'udp4', recvBufferSize: WINDOW_BYTES });
  socket.bind(route.port, '127.0.0.1').on('message', (datagram) => {
    const cross = (hop: number) => {
      const via = out[hop];
      if (via) return via.send(datagram.length + UDP_HEADER_BYTES, () => cross(hop + 1));
      traffic.carried++;
      traffic.udpBytes += datagram.length;
      socket.send(datagram, route.targetPort, '127.0.0.1');
    };
    cross(0);
  });
}

process.on('message', (order: Order) => {
  if ('routes' in order) order.routes.forEach(listen);
  else for (const name of order.wires) Object.assign(wire(name).condition, order.change);
  process.send?.(traffic);
});
watchOwnStalls(`links ${process.pid}`, (stall) => process.send?.(stall));
