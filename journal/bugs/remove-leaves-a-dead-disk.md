# `members remove` left a majority that needed a dead disk

**Found by** a model testing the operator's tools.

**How it showed.** One disk of three was full or hung. Removing one of the two healthy voters succeeded, and nothing committed afterwards.

**Cause, fix and cost** are those of [dead-voter-counts-as-roomy](dead-voter-counts-as-roomy.md). A remaining voter counted if it answered.

**Test.** `StoringTest#norRemoved`.
