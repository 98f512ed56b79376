# A task that shared a step skipped retained readings

**Found by** an independent test of query graphs: under a manual clock, a second task on a running shuffle got one result of 30. Live, a longer window over a running join had to warm up.

**Cause.** Steps are named by their content, so equal ones are shared, and a running step keeps only what its tasks need. [Keeping more](../decisions/retained-readings.md) would cost every join its source's `retain`.

**Fix.** On a stream with `retain`, `SharedHistory` tells whether a new task would share a running step that may lack what it needs. If so, it is planned with its own name in those of its steps, which are then filled from the retained readings.
Under a manual clock that is any running step. Live, it is a join of readings to a table, unless a running task already keeps as long a window of the same derived stream.

**Cost.** Such a task computes those steps again for as long as it runs. The compiler sees no marks, so this also happens under a manual clock that has yet to start. Tasks in one manifest still share steps if none of those runs yet. A task that is added is planned twice.

**Tests.** `RetainedGraphsTest`: a shuffle, the sides of a join, and a longer window. The last two compare their first rows with a plain task's.
