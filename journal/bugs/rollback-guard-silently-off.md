# The rollback guard was silently off on Kubernetes

**Found by** a model reading the manifest against the code. The pod's root is read-only and had no `/var/tmp`, so the guard's file could not be made. The replica said so in one line at level INFO. Data volumes that went back to snapshots then passed for a reboot, and a majority of them could give numbers out again.

**The whole kind.** The guard is as useless in memory, which a reboot clears, or on the data volume, which takes it back too. The second is what the systemd unit gives on a machine with one disk. Its writes can also start to fail later. None of these showed anywhere.

**Fix.** The manifest gives each replica a second volume claim. A replica judges its guard's place when it starts, and reports the result in its log, in `lantern status` and in `lantern_rollback_guard`.

| Also considered | Why not |
|---|---|
| An `emptyDir` or a `hostPath` | A volume is restored into a new pod, often on another node, and both would be gone |
| Refusing to start | The guard is a second line of defence, and an upgrade would stop working clusters |
| Failing `lantern status` for a guard on the data volume | Every laptop and every machine with one disk would fail it for good. It is a note there |

**Test.** `rollback-guard.test.ts`, and `KubernetesManifestTest`. No pod was run.
