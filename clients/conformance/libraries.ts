import { LAUNCHER, ROOT } from '../test/cluster.ts';
import { javaCommand, output } from '../test/programs.ts';
import { goProgram } from './go-program.ts';
import { PUBLISHING } from './publishing.ts';
import { REVOKING } from './revoking.ts';
import type { Cases } from './scene.ts';
import { SUBSCRIBING } from './subscribing.ts';

export interface Library {
  name: string;
  /** The command that starts its adapter, from the repository's root. */
  command(): Promise<string[]>;
  /** It makes tokens, so its adapter takes `sign`. */
  signs?: true;
  /** Its platform's WebSocket cannot, or would on a shared thread pool, or it uses none. */
  cannotDeflate?: true;
  /** The scripted cases, for a variant of a library that does not need them all. */
  cases?: Cases;
}

const TYPESCRIPT = ['node', '--import', 'tsx', 'clients/conformance/adapters/typescript.ts'];
const PYTHON = ['scripts/python', 'clients/conformance/adapters/python.py'];

const ALL: Library[] = [
  { name: 'typescript', command: async () => TYPESCRIPT, cannotDeflate: true },
  { name: 'typescript-page', command: async () => [...TYPESCRIPT, 'page'], cases: SUBSCRIBING },
  // The scripted server has no event streams.
  {
    name: 'typescript-streams',
    command: async () => [...TYPESCRIPT, 'streams'],
    cases: {},
    cannotDeflate: true,
  },
  { name: 'python', command: async () => PYTHON, signs: true },
  {
    name: 'python-blocking',
    command: async () => [...PYTHON, 'blocking'],
    cases: { ...PUBLISHING, ...REVOKING },
  },
  {
    name: 'java',
    async command() {
      await output(ROOT, LAUNCHER, ['--version']); // It builds the library.
      const java = javaCommand('jackson-databind', 'jackson-annotations');
      return [...java, '-XX:TieredStopAtLevel=1', 'clients/conformance/adapters/JavaAdapter.java'];
    },
    signs: true,
    cannotDeflate: true,
  },
  {
    name: 'go',
    command: async () => [await goProgram('clients/conformance/adapters/go_adapter.go')],
    signs: true,
  },
];

/** `LIBRARY=python` picks those whose names start so. */
export const LIBRARIES = ALL.filter(({ name }) => name.startsWith(process.env.LIBRARY ?? ''));
if (LIBRARIES.length === 0) throw new Error(`LIBRARY is one of ${ALL.map(({ name }) => name)}`);
