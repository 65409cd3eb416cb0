# A column that is split off ends the hold of a region that has yet to restart in fewer columns

This bug is open.

**Found by** a model that was testing [the fix for a lost column](lost-column-of-one-lane-ends-the-hold.md) on real processes.

**How it shows.** Sydney shrinks from 16 replicas to 15, and runs in two columns until its rolling restart. One column alone keeps Lisbon's only lane. If that column is split from the majority for longer than `retention`, viewers on the majority are reset, well within `max_hold`.

**Cause.** The home takes the region's columns from its own config file, which already gives it one.

**Not built.** Each report could say how many columns its sender runs in.

**Test.** The marked one in `HoldEvidenceTest`.
