import { readFileSync } from 'node:fs';
import http from 'node:http';
import https from 'node:https';
import net from 'node:net';
import tls from 'node:tls';

export interface Address {
  id: string;
  region: string;
  clientPort: number;
}

export interface Transport {
  scheme: 'ws' | 'wss';
  /** Options that make a connection check the replica's certificate. */
  trust: tls.ConnectionOptions;
  agent: http.Agent;
  send: typeof http.request;
  connect(port: number, onReady: () => void): net.Socket;
}

/** Ports from here on, the admin ports among them, are plain HTTP, whatever `client_tls` says. */
export const FIRST_PLAIN_PORT = 9000;

// Idle connections are dropped at this end first, so that no request races the server's close.
const POOL = { keepAlive: true, timeout: 3000 };

const PLAIN: Transport = {
  scheme: 'ws',
  trust: {},
  agent: new http.Agent(POOL),
  send: http.request,
  connect: (port, onReady) => net.connect(port, '127.0.0.1', onReady),
};

function secure(authority: string): Transport {
  const trust = { secureContext: tls.createSecureContext({ ca: readFileSync(authority) }) };
  return {
    scheme: 'wss',
    trust,
    agent: new https.Agent({ ...POOL, ...trust }),
    send: https.request,
    connect: (port, onReady) => tls.connect(port, '127.0.0.1', trust, onReady),
  };
}

let toClientPorts = process.env.AUDIT_AUTHORITY ? secure(process.env.AUDIT_AUTHORITY) : PLAIN;

/** From now on this process, and those that it starts, speak TLS to client ports. */
export function trustAuthority(file: string): void {
  process.env.AUDIT_AUTHORITY = file;
  toClientPorts = secure(file);
}

export const transportTo = (port: number) => (port < FIRST_PLAIN_PORT ? toClientPorts : PLAIN);
