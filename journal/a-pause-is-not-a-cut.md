# A pause is not a cut

## The problem

At 6137135 a source was written off 110 ms past its promised beat, and what it owed was asked of
others. Three harmless things look like that: a sender's pause, a starved host, and TCP standing
still while BBR probes. With UDP blocked, 3% of events entered a region twice. Simulator seed 702775
showed the worst part. Oregon's only replica paused for about 0.6 s, woke, and went on sending what
Sydney had by then asked of Virginia. The judge had excused nearly any repeat near any fault.

## Options

| Option | Cost | Kept |
|---|---|---|
| Wait 300 ms for every source | 0.19 s on every cut, by arithmetic | Only where there is no witness |
| A second replica of the parent's region as witness | Its adverts and heads. A simulated cut costs 638 to 675 ms, as before | Yes |
| A sender that wakes asks whether to go on | A round trip after every collection of over 110 ms; not built | No |
| A sender that overslept its puller's patience sets a fence | A round trip, only after about 300 ms. It needs no new message | Yes |
| The receiver learns each link's jitter | Misses the first TCP stall; not built | No |
| The sender declares slack in each datagram | Two bytes. Over TCP, the latest event after a cut went from 0.6 to 1.3 s (one run each) | Yes |

The slack also keeps an overloaded sender useful. Without it, one whose every turn took 300 ms would
end each subscription as soon as it began.

## What a stricter judge found

The judge now excuses a repeat by the two machines that it passed between, and a sender's pause
excuses nothing.

| Second copy | Fix |
|---|---|
| A source was written off for lost adverts while it still answered requests | Any message of the lane counts, and a write-off cancels the requests |
| A request was repeated whole to a source that had restarted | It leaves out what has arrived |
| An empty lane's next subscription began before the fence | It begins at the fence |
| Neighbours gave up a sender that thought its slack covered the pause | Their word counts only for a sender with little slack |
| A puller whose disk held appends back, though it went on storing, left a handover before the fence (seeds 739 and 1156 at 6bb68ef0) | Only a second with nothing stored counts as unable to write |
| The standby had shunned a slow puller, and so did not collect its last entry (seed 1983, one commit later) | A handover ends the shunning |

The audit found another: a replica that woke after 7 s still counted its neighbours as heard, then read
that they had hung up, and took over their lanes.

## Wrong guesses

- Pausing a home's replicas tests little. The one that serves a lane usually leads it, so nobody has
  more, and the first scenarios passed on 6137135. A relaying replica must pause.
- The last failures, about 1 seed in 1,000, were taken for pieces held out of order, and 10071a1e made
  the judge excuse them. The audit's author refused that change. Traced turn by turn, the first three
  were the last two faults in the table, and none lay behind a hole. One excuse was added instead: a
  slowed disk counts as failed when slow accesses hold its appends back, as it did for slow fsyncs.
- Seeds 10181 and 20371 were on record as failing. They pass on 890aac8 and on nine commits around it,
  so they remain undiagnosed.

## Still open

- A puller that steps down or starts over drops what it has not stored, and that comes again. The judge
  does not excuse it, and [new seeds](sweeping-the-simulator.md#the-sweeps-of-040-and-050) still find second copies.
  Handing the pieces over would end this kind.
- A whole region that stops at once for 145 to 300 ms looks like a cut.
- In a region of three, one replica's recent long stall hides another's for some seconds.
