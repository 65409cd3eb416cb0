# Policed UDP left regions far behind (partly fixed)

**Found by** the audit, and by a model that recorded clients' requests.

**How it showed.** With UDP into each region policed to a quarter of the feed, and TCP left alone, regions stayed 24 to 36 s behind.

**Cause.** Hardly any trial of TCP began: the log of one run shows two in 40 s. A trial needs three periods in a row with no queue and no rising rate. Hosts that were short of processors added over 8 ms to most round trips, which counted as a queue. And flows that share a policer take turns, so their rates kept seeming to rise.

**Fix.** A queue is 25 ms, just under the 30 that a flow which is behind keeps on a full link. A rate rises only if it beats both of the last two periods. A sender that falls behind asks for reports at once, so each period has more of them.

**Wrong guess.** That lanes left each link before its trial could end.

**Cost.** A link that is full for everyone, with a buffer of 8 to 25 ms, now gets a trial too. That ends at TCP's first losses.

## What a log of every trial then showed

Regions were still 27 to 42 s behind at worst, in four runs of nine replicas on five cores.

| Cause | Fix |
|---|---|
| Busy hosts added over 25 ms to the connection's round trips in more than half of all periods, so one pair waited 26 s for its trial | A queue counts only if the datagrams' receiver reports one too. Its figure leaves out the time in its own socket |
| As other flows left the policer, UDP rose to a new limit within a trial. That counted as recovery, though TCP carried twice as much | UDP is also held if it has stopped rising and loses over 4% |
| TCP lost any trial on a path that loses over 4% of all packets | It may resend up to half the share that UDP lost |

**Wrong guess.** That one rising period need not restart the count of three. A sender whose rate was truly rising then got a trial.

**Left.** Every pair of replicas still needs a trial of its own, so regions are 10 to 15 s behind before they catch up. An idle pair returns to UDP, and a lane that moves onto it is seconds late.

**Test.** In `CarrierTrialTest`: `busyHostsAreNoQueue`, `norAreVeryBusyOnesIfTheDatagramsMeetNone`, `aRateThatSwingsIsNotRising`, `udpThatOnlyRisesToAnotherLimitInATrialIsLeft` and `policedUdpMovesToTcpThoughBothLoseAFewPackets`. `aLinkThatQueuesForTcpTooIsLeftAlone` now queues the datagrams as well, as its name says. `aPairThatWasIdleForAWhileNeedsNoSecondTrial` is marked.
