# A lane waits for an operator if all its backups are torn (open)

**Found by** a model. Its test was marked in 8d42a204.

**How it shows.** If every backup of a lane was copied slowly while its replica ran, its index and log may not fit. That lane then keeps its data, and waits for an operator.

**Why it is open.** [Going on from such a checkpoint was considered](flawed-copies-dropped-together.md), and would give some events other numbers.

**Test.** Marked, in `SharedFlawTest`.
