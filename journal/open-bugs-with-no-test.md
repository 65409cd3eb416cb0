# Open bugs with no test

A marked test must show its bug every time, in seconds. These known issues have none. A scenario that fails for a cause of the writer's choosing would not be a test of them.

| Issue | All that is known | Why no test shows it |
|---|---|---|
| A region stayed behind after a cut past `max_hold` | [One audit run of three](audit-runs.md), on 0.2.0 | It has not come back, and no cause was found. The simulator's `lasting` seeds make such cuts, and require every region to catch up |
| A reconnect storm did not end | [One run of a benchmark](earlier-measurements.md), on 0.3.0 | The same. It may have been the benchmark's fault |
| A home of three refused publishes for 2 minutes after kills and pauses | One run, which was not traced | With no cause there is no scenario to write. The simulator's seeds kill and pause such homes, and require them to publish again |
| A region of 17 was not well 2 minutes after a power cut | [One audit run of four](audit-runs.md#after-the-fixes-to-040), on a saturated machine | No cause was found. The simulator's seeds cut the power of whole regions, and require them to catch up |
| Two publishes got 503 in a rolling restart | One run of `scripts/operations-run`, of 3.7 million events, on a saturated machine. They came 0.4 s before a replica of their home finished stopping | It was not traced |
| Feeds up to 5 s late after a link fault on busy hosts | [Runs on saturated machines](earlier-measurements.md), where one case took from 1 to 5 s | The simulator does not charge for the processor time that work takes, and real processes give another figure each time. `LinkFaultTest` bounds such faults on hosts with time to spare |
| Stalled readers delay others | [The audit](bugs/stalled-readers-delay-others.md), with a heap of 128 MiB | It still shows on saturated machines. The suspects are the collector and the cipher's speed, so it takes a real JVM, a thousand sockets and a bound on real time, which a busy machine breaks by itself |
| A few 429s when the MTU falls or hosts stall | The audit, in some runs | [Both were tried in the simulator](bugs/slow-disks-elect-nobody.md), and neither showed |
| A padded `close_notify` drops answers | [It follows from the fix](bugs/close-notify-drops-answers.md) | The tests' TLS client is the JDK's, which pads its alerts to 35 bytes |
| Pages time out on a replica that is short of processor time | [A storm beside busy loops](finishing-a-viewer-first.md) | It takes a starved machine, and no fix is known |
| Large events on many topics make viewers reconnect | Inferred from [one topic, before it was paced](crowds.md#one-large-event) | It takes root, to cap the network |
| A home of two is left with lanes of two formations | Random seed 53, at ca4a2ab9 | None has been written yet. Later builds draw another world from that seed |
| A region cannot return with other lanes | It was repeated on real processes | None has been written yet |
| A fast clock under a long `retention` | It follows from the code | None has been written yet |
| Catching up on full hosts refuses publishes; viewers stay away after many deaths | [Runs on 96 hosts](one-region-runs.md) | They take that many machines |
| A large region refuses publishes as it starts and in a burst, and acknowledges more slowly | [A run on 300 hosts](five-region-runs.md) | It has not been shown on fewer |
| A flood of one topic gets others refused | The audit's `pressure` scene, in two runs | It has not been traced |
