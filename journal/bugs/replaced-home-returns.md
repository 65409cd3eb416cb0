# The old machines of a replaced home acknowledged publishes that were lost

**Found by** a model that followed the guide for a lost home on real processes, and then started the old machines again.

**How it showed.** Both homes were ready, and both acknowledged publishes. The old home's viewers said `live`. With new ids, `lantern status` said "No problems". With the old machines listed again and given that file, both homes stopped.

**Cause.** Nothing told the old machines. A roll call goes only to listed replicas, and a restart forgot it. The guide said to make sure that they cannot start, which nobody can do during an outage.

**Fix.** [The fence](../fencing-a-replaced-home.md).

**Test.** `ReplacedHomeTest`, `FenceJudge` in every simulated world, and `fence.test.ts` on real processes.

**What remains.** An old home serves its own clients until it reaches a region that knows. [The guide](../../docs/guides/lost-home.md#what-is-not-promised) lists the other limits.
