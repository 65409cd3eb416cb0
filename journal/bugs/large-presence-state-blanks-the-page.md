# A large presence state blanked a React page

**Found by** a model testing the clients on real processes. 0.6.0 has it too.

**How it showed.** A page gave `usePresence` its selected cards as its state. At seven UUIDs, React unmounted the whole page.

**Cause.** `join` and `setState` throw `too_large` past 256 bytes, and the hook called them in effects.

**Fix.** The hook does not send such a state. It stays in the room with its last one, or none, and its `error` is `too_large` until the state fits. An error of the room itself comes first.

**Test.** "usePresence gives a state that is too large as its error" in `clients/test/presence.test.ts`.

**Cost.** The state's size is counted once more each time that it changes.
