# What the fixes since 0.6.0 cost

`bench/viewers/steady` ran three times on each build, in turns, on a machine of 32 cores that ran nothing else.

| | 248eaef7 | 21a2cff3 |
|---|---|---|
| Cores for one replica | 1.230; 1.125; 1.066 | 1.156; 1.169; 1.183 |
| Delivery, p99 in ms | 77; 64; 60 | 62; 67; 60 |
| Acknowledgement, p99 in ms | 38; 34; 32 | 37; 37; 36 |

The median of the cores is 4% higher, which is inside the old build's range. The generator reported that it had spoiled the calm phase in the old build's first two runs. The client libraries were not timed. Each bug's file has its other costs.
