# The heap's budgets added up to more than the heap

**Found by** a model that added them up. No run had filled them all at once.

**Cause.** Twelve classes each read the heap's size and took a part of it. The port's and the index's alone could take more than a heap of 512 MiB.

**Fix.** [One plan](../one-heap-plan.md) divides 85% of the heap.

**Tests.** `HeapPlanTest`. It replaces the marked `HeapBudgetsTest`, which added up six budgets of one heap. It adds up all of them, on heaps from 64 MiB to 32 GiB, and checks that no other class reads the heap's size.
