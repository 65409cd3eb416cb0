# Hiding dead epochs

## The problem

A home that is restored keeps its events and starts a new epoch, so one log can hold several. A region
that had the lost branch copied the lane again from position 1, and showed each entry as it came. After
two restores its subscribers were reset into the first epoch, sent 2,500 old events as live, and reset
twice more. The judge had this rule for gateways only.

## Options

| Option | Why not |
|---|---|
| Hide a lane while its epoch differs from the one that the home advertises | The advert races with the entries in both directions, and only pullers hear it |
| Put the sender's position in every message, and hide until it is reached | A second way to be unfinished, beside the snapshot's |
| **Always start again from a snapshot** | Chosen. A snapshot already serves nothing until it is whole, and the path from position 1 is gone |

The cost is that the lane serves nothing while it is copied: 12 s for 35 MB in the check that showed
the fault. That was already so for any log that had been trimmed.

## What we got wrong

Three more ways into a dead epoch showed only once the judge looked for it on replicas.

- Two empty replicas agreed that one continued the other, and the stream then carried whatever the
  sender got. An empty copy now accepts nobody.
- A datagram meant for the previous process gave an empty lane a piece from the far end. The puller
  then asked for all before it as holes, which no parent checks.
- A snapshot's first entry can lie before the fork. A neighbour's lost branch follows it just as well,
  and was copied. Remembering the epochs that a lane has left would stall a home that returns to one.
  So an unfinished copy gives the snapshot's last epoch in its mark, and the sender checks that.

A replica that is merely behind still serves the epoch that it holds. Epochs have no order, so it
cannot know that a cursor's is the newer.
