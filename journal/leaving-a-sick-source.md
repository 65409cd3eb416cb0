# Leaving a sick source

## The problem

A well replica takes three fifths of its events from three neighbours. With half of a region's hosts starved, seven replicas in eight have a starved source. A taker left a sick source at once, but three things could stop it:

- Both spares were sick too. Another keeper was then tried about every 8 s.
- A well spare was traded for whichever keeper came next.
- Spares that had been late set the common lag, which a new spare inherited for some 8 s. Nothing moved for `sick` meanwhile.

## Options

| Option | Verdict |
|---|---|
| Race two sources for each column | Not built. By the profile it costs about 50 ms a second at all times, in cutting and receiving. With half the hosts slow, both are slow in a quarter of columns, so 58% of replicas would still have a slow column |
| Leave a sick source whatever the lag | When every keeper is a second late, a move cures nothing and rereads the log. `nothingMovesWhileAllAreAsSlow` holds that |
| **Take a replica's own word, and look for a well one at once** | Chosen |

Once its source is sick and no spare is well, a taker dials another keeper every 50 ms, for 400 ms. It drops sick spares before well ones. A well spare that is on time now outweighs the common lag.

In `SickSourcesTest`, a source and both spares fall sick in a column of ten, and the taker has a well source within 250 ms. With all ten sick, it dials at most 20 times in 20 s. The gain on starved hosts was not measured by itself.

A taker with 500 reads waiting still stays, as before.
