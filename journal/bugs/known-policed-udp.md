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

## One trial for each sender and region

| Cause | Fix |
|---|---|
| Every pair of replicas needed a trial of its own. An idle pair returned to UDP, and needed another | A sender remembers that UDP to a region is policed, and then moves at the first period in which it falls behind and loses datagrams |
| When lanes left a pair during its trial, the drop in UDP's rate was read as a full link. The pair then waited 30 s for its next trial, and was seen 22 s on UDP with a backlog | Such a trial ends with no verdict and no wait |

On real processes, with one sender, three receivers and one run each on busy cores, the worst lag fell from 2.2 to 0.9 s when a replica returned and took lanes, and from 4.7 to 3.0 s when the feed resumed after a pause. With three regions of two it made no difference: both builds were 12 to 13 s behind at first, and within 2.2 s from 30 s on. With three regions of three, which saturated four cores, the first fix alone left regions 24 to 36 s behind after 30 s, in three runs. That scene was not run with the second.

**Cost.** For 30 minutes after a limit on UDP is lifted, a link that fills with no queue is moved to TCP, until a trial of UDP moves it back.

**Left.** Each sender's first trial still takes 5 to 8 s, so a region is about 12 s behind once.

**An earlier trial, not kept.** A period that loses over 4% counted even at a rising rate, and one such period began a trial. The marked test then passed, but four others failed. In two of them TCP won where UDP was as good, probably since one period understates what UDP carries alone. With two periods the marked test still passed, and three failed. The marked test's rate rises by half each second, as does that of `aSenderWhoseRateIsStillRisingIsLeftAlone`, which must get no trial. So rate and loss alone can hardly meet both.

**Test.** In `CarrierTrialTest`: `busyHostsAreNoQueue`, `norAreVeryBusyOnesIfTheDatagramsMeetNone`, `aRateThatSwingsIsNotRising`, `udpThatOnlyRisesToAnotherLimitInATrialIsLeft` and `policedUdpMovesToTcpThoughBothLoseAFewPackets`. `aLinkThatQueuesForTcpTooIsLeftAlone` now queues the datagrams as well, as its name says. The last two fixes have `aPairThatWasIdleForAWhileNeedsNoSecondTrial`, `oneTrialServesForAWholeRegion` and `aTrialThatTheLanesLeaveDoesNotPutOffTheNext`. `aFirstTrialEndsBeforeTheFeedIsTwoSecondsBehind` is marked.
