// Renders the Helm chart, and does a kubelet's work for the pods in it.

import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { type parse, parseAllDocuments } from 'yaml';
import { answers, ROOT, until } from './cluster.ts';
import type { Containers } from './containers.ts';
import { output } from './programs.ts';

export type Manifest = ReturnType<typeof parse>;
/** A namespace's secrets and config maps, each with its keys. */
export type Stores = Record<string, Record<string, string>>;

export async function render(release: string, ...options: string[]): Promise<Manifest[]> {
  const args = ['template', release, 'deploy/kubernetes/chart', ...options];
  return parseAllDocuments(await output(ROOT, 'helm', args)).map((document) => document.toJS());
}

export const find = (manifests: Manifest[], kind: string, suffix = '') =>
  manifests.find((one) => one.kind === kind && one.metadata.name.endsWith(suffix));

/** As `kubectl create secret generic --from-file`. */
export const secretOf = (folder: string) =>
  Object.fromEntries(
    readdirSync(folder).map((name) => [name, readFileSync(join(folder, name), 'utf8')]),
  );

export class Pod {
  readonly container: Manifest;
  readonly main: ReturnType<Containers['run']>;
  readonly #env: Record<string, string> = {};

  constructor(
    private readonly containers: Containers,
    readonly host: string,
    private readonly owner: Manifest,
    private readonly stores: Stores,
  ) {
    [this.container] = owner.spec.template.spec.containers;
    const fields: Record<string, string | undefined> = {
      'metadata.name': host.split('.')[0],
      'status.podIP': containers.address(host),
    };
    for (const { name, value, valueFrom } of this.container.env) {
      const { fieldRef, secretKeyRef: secret } = valueFrom ?? {};
      const found = value ?? fields[fieldRef?.fieldPath] ?? stores[secret.name]?.[secret.key];
      if (found !== undefined) this.#env[name] = found;
      else if (!secret.optional) throw new Error(`${host} has no value for ${name}`);
    }
    this.mount();
    const expand = (arg: string) =>
      arg.replace(/\$\((\w+)\)/g, (all, name) => this.#env[name] ?? all);
    this.main = this.exec('lantern', ...this.container.args.map(expand));
  }

  /** A kubelet does this again whenever a secret or config map has changed. */
  mount(): void {
    for (const { name, projected } of this.owner.spec.template.spec.volumes) {
      const { mountPath } = this.container.volumeMounts.find((one: Manifest) => one.name === name);
      for (const { secret, configMap } of projected?.sources ?? []) {
        const { name, items } = secret ?? configMap;
        for (const [key, text] of Object.entries(this.stores[name] as Stores[string])) {
          const path = items ? items.find((item: Manifest) => item.key === key)?.path : key;
          if (path) this.containers.write(this.host, join(mountPath, path), text);
        }
      }
    }
  }

  exec(...words: string[]) {
    return this.containers.run(this.host, words, this.#env);
  }

  get admin(): string {
    return `http://${this.containers.address(this.host)}:9400`;
  }

  async ready(): Promise<void> {
    for (const probe of ['startupProbe', 'livenessProbe', 'readinessProbe']) {
      const url = this.admin + this.container[probe].httpGet.path;
      await until(`${this.host} passes its ${probe}`, async () => {
        if (this.main.child.exitCode !== null) throw new Error(`${this.host} has ended`);
        return answers(url);
      }).catch((cause) => {
        throw new Error(`${cause}\nIts log ends:\n${this.main.lastWords()}`, { cause });
      });
    }
  }
}
