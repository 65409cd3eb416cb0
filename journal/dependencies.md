# Where the server and its dependencies disagreed

A model read the sources of 0.7.0's dependencies, and listed nine places where the server assumed what they do not give. This is what became of each.

| | The mismatch | Outcome |
|---|---|---|
| 1 | The pacing of large events reads one socket's TCP state, which shows a full network only under BBR with no proxy | It now [reads the whole host's counts](room-for-peers.md) |
| 2 | No TCP link sets its send buffer, so `net.core.wmem_max` does nothing for it, and a long link stops at 70 Mbit/s | Open, for the same work |
| 3 | Netty 4.2.21 can let a growing buffer overwrite live ones, if the heap is 512 MiB or less | Took 4.2.22. The race was never seen here |
| 4 | With one processor or under 2 GiB, the JVM picks its serial collector | The launcher names G1 |
| 5 | Training a dictionary holds a JNI critical section, which stalls every collector but G1 | Ended by 4 |
| 6 | `ExitOnOutOfMemoryError` does not cover direct memory | Left. By reading, the error closes the one connection that met it, which frees memory and loses nothing. On a thread with no handler, it ends the process. It was not tried |
| 7 | Only UDP's receive buffer was checked | Both are |
| 8 | 4.2.21 dropped a half-closed socket from epoll | 4.2.22 keeps it, so the step that registered it afresh is deleted. Without that step `HalfCloseTest` fails on 4.2.21, and passes on 4.2.22 |
| 9 | Every TLS engine has a finalizer | Left. It costs [about 11 µs a connection](a-cheaper-handshake.md#around-it) on real hosts |

Taking 4.2.22 left a jar of BoringSSL's 2.0.85 beside native code of 2.0.86, since the pom named that version by itself. It now follows Netty's list.

## Where to name G1

| Option | Outcome |
|---|---|
| `-XX:+UseG1GC` in `jvm.options` | The first plan. The JVM refuses to start with two collectors named, so everyone whose `JAVA_OPTS` names one would be stopped by the upgrade. `lantern dev` and the audit do that themselves |
| `-XX:+AlwaysActAsServerClassMachine` | It changes only the default. But later JDKs deprecate it, as we recall, and the launcher accepts those |
| The launcher adds G1 unless the JVM's variables name a collector | Chosen |

The two changes together showed no gain or loss in [the benchmark of slow hosts](a-benchmark-of-slow-hosts.md), whose spread is wide.
