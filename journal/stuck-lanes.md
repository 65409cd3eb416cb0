# Stuck lanes

## The problem

Some troubles stop one replica's copy of a lane without showing whose fault they are. A read keeps failing, a repair does not fit, or a committed entry has a wrong number. Each had its own answer: drop the lane, ask for ever, or exit.

## Options

| Option | Why not |
|---|---|
| Drop the lane at once | The trouble may be on every replica, as a wrong entry or a storage outage is. All would drop their copies together |
| Drop it once the trouble has lasted | The same, a little later |
| Exit | A wrong entry is applied again at each start, and takes the other lanes with it |
| Keep it until an operator acts | One bad sector would leave topics unserved, although two sound copies exist |

## What was built

One state, `Lane.isStuck`, with one way out. The copy is kept until the lane's own clock has moved on 5 s, which shows that the home works. A voter also needs its leader's word that a majority stores without it. A stuck voter reports that lane as full, so it is no part of such a majority: where most are stuck, none gives up, and the lane refuses publishes.

## What it costs

A home of one or two never has a replica to spare. Its stuck lane waits for the error to pass, or for an operator.
