# One region of 40, on real machines

[The load generator's notes](../design/load-generator.md#one-command-on-each-host) have the method.

## A trial on ten hosts

**The question.** `bench/machines` has only been rehearsed on loopback. Does a kit start on hosts that have nothing else, do both builds run from it, and does a cut that is caused from outside line up with its phase? Ten hosts answer that at a tenth of the price of finding out on 96.
