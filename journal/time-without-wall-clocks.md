# Time without wall clocks

## The problem

Four things need time across machines: a publish's deadline, lag, expiry, and knowing that a cursor
past the head was never issued. Wall clocks may be wrong by any amount.

## Options for lag and deadlines

**Each batch carries its leader's monotonic time, and pings bound that clock.** The plan. Every
replica would need a bound on up to 40 leaders' clocks, in regions that it may reach only through
others, and again after each election.

**Translate at every hop (chosen).** Each frame carries its send time and the sender's best bound on
the receiver's clock. A time that crosses a link is moved to the receiver's clock, always rounded
earlier, which is the safe side for both an age and a deadline. It costs 16 bytes a frame, and the
same numbers give the relay a link's round trip and queue delay.

The price: no protocol can tell 30 ms there and 170 back from 100 and 100, so the lag that we report
includes each link's round trip, not its one-way delay.

## What the simulator found

We made monotonic clocks jump, which only a broken or migrated virtual machine does. In 3 of the
first 106 seeds a replica then never counted as fresh again: a bound only ever tightened, so after a
jump it stayed wrong for as long as the link lived. A link now closes when its two bounds cross.

## Options for expiry

An event expires `retention` after the last counted region received it.

| | Fails when |
|---|---|
| The leader keeps samples of each region's position | Every home replica has restarted within one window: expiry stalls for a whole window, and the disk needs twice the room |
| Each entry records what had reached every region, and the leader reads that back a window later | The hold for a cut-off region is given up because disks are filling: nothing is freed for another whole window |

Each covers the other's gap, and both are true lower bounds, so the leader takes the later of the two.

## The hold for a cut-off region

Each replica used to count `max_hold` from when it last heard the region, so a restart began it again.
The log already shows since when the slowest region has been stuck, but not which one that is, and two
regions cut off at different times need a time each. So the leader records each absence, in the lane's
time, in the configuration entry: the one entry that every replica can read back however old it is.
