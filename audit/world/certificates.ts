import { X509Certificate } from 'node:crypto';
import { readFileSync, renameSync } from 'node:fs';
import { join } from 'node:path';
import { exec } from './disk.ts';
import { Gateway } from './gateway.ts';
import { fakeTimeLibrary, type Node } from './node.ts';

const NEW_KEY = ['-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes'];

/** A private authority, and what it signs. All are valid for years either way, as clocks jump. */
export class Certificates {
  readonly authority: string;

  constructor(private readonly folder: string) {
    this.authority = join(folder, 'ca.pem');
  }

  makeAuthority(): Promise<void> {
    return this.#make('ca', []);
  }

  /** Writes new keys and certificates, over any that are in use. */
  async issue(nodes: Node[]): Promise<void> {
    await this.#sign('client', 'IP:127.0.0.1');
    for (const node of nodes) {
      const name = node instanceof Gateway ? 'gateway.lantern.invalid' : node.id;
      await this.#sign(node.id, `DNS:${name}`);
    }
  }

  get clientSerial(): string {
    return new X509Certificate(readFileSync(join(this.folder, 'client.pem'))).serialNumber;
  }

  settings({ id }: Node): string[] {
    return [
      'client_tls: {cert: client.pem, key: client.key}',
      `peer_tls: {ca: ca.pem, cert: ${id}.pem, key: ${id}.key}`,
    ];
  }

  #sign(name: string, alias: string): Promise<void> {
    const extensions = [
      `subjectAltName=${alias}`,
      'extendedKeyUsage=serverAuth,clientAuth',
      'basicConstraints=CA:FALSE',
    ];
    const signer = ['-CA', 'ca.pem', '-CAkey', 'ca.key'];
    return this.#make(name, [...signer, ...extensions.flatMap((text) => ['-addext', text])]);
  }

  async #make(name: string, options: string[]): Promise<void> {
    const subject = ['-subj', `/CN=${name}`, '-days', '2000'];
    const files = ['-keyout', 'next.key', '-out', 'next.pem'];
    await exec('openssl', ['req', '-x509', ...NEW_KEY, ...subject, ...files, ...options], {
      cwd: this.folder,
      env: {
        ...process.env,
        LD_PRELOAD: fakeTimeLibrary(),
        FAKETIME: '-1000d',
        FAKETIME_DISABLE_SHM: '1',
      },
    });
    for (const ending of ['key', 'pem']) {
      renameSync(join(this.folder, `next.${ending}`), join(this.folder, `${name}.${ending}`));
    }
  }
}
