# A reverted machine repeats TLS nonces (true of any TLS program)

**Found by** a model fixing [the same bug for UDP](revert-repeats-nonces.md).

**How it shows.** A process is copied with its memory, and each copy seals one record on the same connection. Where the two payloads are equal, so are the records. Whoever sees both learns how the payloads differ, and can forge records under that key. The peer takes none of them, since it has seen that number or closed the connection.

**Cause.** A TLS 1.3 record's nonce is its number, which is in memory.

**Why no check can fix it.** Let the snapshot fall after whatever check comes last, and before the record is sealed. A record then goes out with no check at all. That alone would do no harm, since its bytes were chosen before the snapshot. But for every later record, compare a run with a revert to one without. Until a clock is set or a packet arrives, the process reads the same in both, and in the second it must go on writing.

| Way | Why it was not built |
|---|---|
| Close older connections once a revert is noticed | It is noticed by a leap of 10 s, which is looked for once a second, or when the wall clock is set. Heartbeats go out every 110 ms, and the peer's reset comes in one round trip. So the records have left and the connection is closed before then |
| Read the hardware clock before each write | It counts whole seconds, many machines have none, and each write would wait for the hypervisor |
| A new key before each record | TLS derives it from the old one, so both copies get the same |
| A cipher that survives a repeated nonce | TLS offers none |
| Seal peers' frames a second time, as datagrams are | This would work between replicas and gateways, with a new format and a second pass over every byte. It cannot help on the client port, where the other end is a browser |

**Test.** `TlsTest.aSenderThatGoesBackToASnapshotOfItsMemoryUsesAKeystreamTwice` asserts this, and `SECURITY.md` warns of it. It forks the JVM, so it runs only with `-DmayFork=true`.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `revert-repeats-tls-nonces`.
