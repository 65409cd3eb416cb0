/** A marked test is expected to fail, so it is skipped unless `./test marked` asks for its group. */
const mark = (group: string, reason: string) =>
  process.env.MARKED?.includes(group) ? { todo: reason } : { skip: reason };

/** Options for a test that shows an open bug, named as in docs/known-issues.md. */
export const knownBug = (name: string) => mark('known-bugs', `known bug ${name}`);

/** Options for a test that shows what a fault outside the fault model does. */
export const outsideFaultModel = (name: string) =>
  mark('outside-fault-model', `outside the fault model ${name}`);
