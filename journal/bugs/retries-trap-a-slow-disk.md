# With slow fsyncs an overload did not end

**Found by** a model testing the fixes for [overloads](known-overload.md). 0.4.0 has it too.

**How it showed.** Three replicas whose fsyncs take 100 ms stored 100 events of 50 kB a second. After a spike of 4 s they stored 26 a second of the same load, for all of the 40 s that were watched. Retries are not needed, but lower the load at which it sticks.

**Cause,** from a line for each of the door's rounds on real processes. The quickest answer took 150 ms and the mean 280, whether 0.3 or 2.5 MB were in flight, because most wait for fsyncs that are under way. An overloaded door allowed the rate times 150 + 80 ms. That is less than was in flight, so each round shrank the window, to its least in 4 s. Its refusals then kept the overload going.

**Fix.** A standing queue delays all of a second's answers alike, and fsyncs spread them out. While a home is overloaded, that spread takes the place of the 80 ms if it is more, up to 250 ms and three times the quickest answer. Retries may fill all but 80 ms of it. Such a home's flood is judged against the most that it has stored; that part is from reading, and no run needed it.

On real processes, with three replicas at 100 ms and one at 60 ms, nothing was refused from 2 s after the spike, even if clients retried without end. A pause of 1 s refused nothing.

**Test.** `SlowDiskOverloadTest`. It tells the door of an overload in place of a spike, and has 152 refusals without the fix. As first written it could never pass: the simulator's small segments each cost several fsyncs, and 114 publishes failed with no door at all. It now has segments of the real size, with the same load, times and assertions.

**Wrong guesses.**
- Counting hosts as slow from a mean of 150 ms, in place of 400. That was judged by the faulty test. It was not tried again, since it would also widen the window of a small home whose queue is the door's own.
- Adding the spread to the quickest answer, which widens both terms. A far home's answers then took 886 ms of `AdmissionControllerTest`'s 750.
- Letting retries fill half of the spread and 40 ms. Bursts spread answers too, and 28 first attempts lost their places in `AdmissionControllerTest`.

**Cost.** In an overload, a home whose quickest answer is over 27 ms may hold up to 170 ms more in its queues. Faster homes, and doors that are not overloaded, do as before.
