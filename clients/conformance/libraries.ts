export interface Library {
  name: string;
  /** The command that starts its adapter, from the repository's root. */
  command(): Promise<string[]>;
  /** It makes tokens, so its adapter takes `sign`. */
  signs: boolean;
}

const ALL: Library[] = [
  {
    name: 'typescript',
    command: async () => ['node', '--import', 'tsx', 'clients/conformance/adapters/typescript.ts'],
    signs: false,
  },
];

/** `LIBRARY=python` picks those whose names start so. */
export const LIBRARIES = ALL.filter(({ name }) => name.startsWith(process.env.LIBRARY ?? ''));
if (LIBRARIES.length === 0) throw new Error(`LIBRARY is one of ${ALL.map(({ name }) => name)}`);
