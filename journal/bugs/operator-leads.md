# Smaller faults in the operator's tools

**Found by** a model reading the operator's tools. None had a script.

| Lead | Outcome |
|---|---|
| `init` did not copy `jwt.key.next`, so a replica that was added during a rotation refused the new tokens | It copies it. `InitCommandTest#aSecretThatIsBeingRotatedInReachesEveryFolder` |
| The load generator of `prepare` took the operator's `JAVA_OPTS`, such as a heap that is touched in advance | It has 512 MiB of its own. No test |
| SIGTERM in a start's first seconds exits 143 | The JVM does that before any hook can be set, so the systemd units count it as a clean stop |
| During a rollout, `status` told upgraded gateways to go back | It says to finish the rollout |
| `members remove` could report success from two voters to one before the removal had committed | It waits until the leader says so. `RolloutTest#aRemovalThatHasYetToCommitIsNotDone` |
| `vouch` cannot name a voter that has left the config file | Left. The command works with a copy of the file that still lists it; that was read, not run |
| A changed `jwks_url` is not a differing config | Left. Addresses may rightly differ between machines |
| `LanternPublishesFail` counts a refused array once | Left, and not tried |
