# A replica that is slow under its first load is called sick (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A replica that is slow only under its first load is called sick, and hands over its lanes for 8 s or more.

**Why it is open.** An allowance for new replicas would bring [the opposite bug](starved-heir-keeps-its-lane.md) to them. No fix has been tried.

**Test.** Marked, in `ColdAndStarvedTest`.
