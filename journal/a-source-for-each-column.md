# A source for each column

## The problem

A replica that keeps a quarter of the foreign lanes must still serve them all, and a gateway can no longer take
everything from one replica.

## Options

| Question | Option | Result |
|---|---|---|
| Who keeps a lane? | Work it out from the config file | A folder can be older than the file |
| | Pass the replicas' table of keepers to gateways | A second thing to be stale |
| | **Each replica says what it serves, in the status that it sends anyway** | The file only says whom to dial first |
| A lane that is still held for another column | Serve it locally until it is deleted | A switch under live subscribers |
| | **Take it from slices from the start** | One route for the life of a process |
| The lag that clients are told | For each lane | A status frame names only a home |
| | **The stalest column's** | A lost column marks all of a home's subscribers, though most get their events on time |
| A keeper is judged by | The taker's lag, except while its port is busy | Blind in a storm, which is when it matters |
| | **The lag of what has arrived, taken or not** | |

## What the hop costs

Sixteen replicas in two columns shared 8 virtual cores, with 6,000 viewers, 300 events a second, and the home 200 ms
away. The same build ran with and without columns, in turns, three times. The feed is too small for columns to save
anything, so this shows only the price.

| | Every replica keeps all | Two columns |
|---|---|---|
| Calm p50; p99 | 208 to 210; 224 to 227 ms | 209 to 214; 226 to 244 ms |
| The median replica | 0.24 to 0.27 core | 0.30 to 0.32 |
| All 6,000 return: caught up after | 2.7 to 3.3 s | 3.1 to 4.0 s |
| Those who stayed, p99 | 413 to 470 ms | 642 to 756 ms |

The timed reader's topics came round only every 3 s, so the table's percentiles rest on short samples. That hid most
faults, and they were timed again at `ab40c72`, with events throughout and no crowd.

| A taker's keeper | Its latest event, less the link, in six tries |
|---|---|
| Is killed | 87 to 465 ms |
| Freezes | 162 to 445 ms; 616 and 753 in the two where it also pulled a lane |

## When all are slow

On 40 overloaded replicas, takers moved 1,190 times in a minute. Each move resends a filter and rereads the log. We
had thought that doubling the patience after each move was enough, as it had been for a few gateways. `SlowColumnTest`
has 16 replicas whose threads wait 40 to 400 ms for a processor, and 48 sources.

| Rule | Moves in the first 10 s | In the next 30 |
|---|---|---|
| Doubling alone | 132 | 225 |
| Allow three times the best spare's average excess lag, and even out only when steady (`c547624`) | 57 | 90 |
| Take each spare's recent worst instead, and count the taker's own stalls | 4 | 20 |

Among replicas that stall in turn, the best of two spares looks well at almost any moment. A third of the real
moves were for `crowded`, which sends takers back to the keepers that have just lost theirs for being slow.

With the second row's rules, 40 replicas still made 700 moves in 200 s. Takers left the same slow hosts for lag, and the
same quick ones for `crowded`. So a keeper now goes on counting those who left it for lag.

One slow keeper among well ones is left within 0.5 s, as before.
