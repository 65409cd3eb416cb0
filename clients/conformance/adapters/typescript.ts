// Drives the TypeScript client by the protocol in ../README.md.

import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { Lantern, LanternError, type LanternEvent, Publisher } from 'lantern-client';
import NodeSocket from 'ws';
import { hideNode } from '../../typescript/test/fakes.ts';

/** With the argument `streams`, every socket is refused, as by a proxy. */
class WebSocket extends NodeSocket {
  constructor(url: string) {
    super(process.argv.includes('streams') ? url.replace('/v1/ws', '/blocked') : url);
  }
}

if (process.argv.includes('page')) hideNode();

const clients = new Map<number, { lantern: Lantern; publisher: Publisher }>();
const closable = new Map<number, { close(): void }>();

createInterface(process.stdin).on('line', async (line) => {
  const command = JSON.parse(line);
  const { id, topic, json } = command;
  const { lantern, publisher } = clients.get(command.client) ?? {};
  const report = (type: string) => (fields?: object) =>
    console.log(JSON.stringify({ ...fields, data: undefined, id, type }));
  const onEvent = (event: LanternEvent) => {
    if (event.seq === 1 && command.stall_ms) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, command.stall_ms);
    }
    report('event')(command.omit_json ? { seq: event.seq } : event);
  };
  const onError = report('error');
  try {
    if (command.do === 'open') {
      const { addresses, homes, token_file: file } = command;
      const shared = {
        addresses,
        homes,
        token: file ? () => readFileSync(file, 'utf8') : command.token,
      };
      const limits = { timeoutMs: command.timeout_ms, maxPendingBytes: command.max_pending_bytes };
      const lantern = new Lantern({ ...shared, WebSocket, onError: report('trouble') });
      clients.set(id, { lantern, publisher: new Publisher({ ...shared, ...limits }) });
      closable.set(id, lantern);
    } else if (command.do === 'subscribe' && lantern) {
      const onReset = command.ignore_resets ? undefined : report('reset');
      closable.set(id, lantern.subscribe(topic, { ...command, onEvent, onReset, onError }));
    } else if (command.do === 'feed' && lantern) {
      const onStart = (cursor: string) => report('start')({ cursor });
      const callbacks = { onEvent, onStart, onReset: report('reset'), onError };
      closable.set(id, lantern.feed(topic, { cursor: command.cursor, ...callbacks }));
    } else if (command.do === 'watch' && lantern) {
      const callbacks = { onValue: report('value'), onNoValue: report('no_value'), onError };
      closable.set(id, lantern.watch(topic, { everyMs: command.every_ms, ...callbacks }));
    } else if (command.do === 'publish' && publisher) {
      const receipt =
        json === undefined
          ? publisher.reset(topic, command)
          : publisher.publishJson(topic, json, command);
      report('receipt')(await receipt);
    } else if (command.do === 'revoke' && publisher) {
      const { sub, jti, before } = command;
      await publisher.revoke(jti ? { jti } : { sub, before });
      report('done')();
    } else if (command.do === 'close') {
      closable.get(command.of)?.close();
      report('closed')();
    }
  } catch (error) {
    onError(error instanceof LanternError ? error : { code: 'invalid' });
  }
});
