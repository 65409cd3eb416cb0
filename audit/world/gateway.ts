import { Node } from './node.ts';

/** One `lantern gateway` process. */
export class Gateway extends Node {
  protected command(): [string, ...string[]] {
    const place = ['--config', this.file('yaml'), '--region', this.region];
    const client = ['--client', `127.0.0.1:${this.clientPort}`];
    return ['./lantern', 'gateway', ...place, ...client, '--admin', `127.0.0.1:${this.adminPort}`];
  }
}
