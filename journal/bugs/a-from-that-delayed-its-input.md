# A reader's `from` delayed the task that it read

A tester declared a daily task, and a reader of it from day 20, in one manifest. The daily task had no results for its first 14 days.

**Cause.** A task's `from` was handed to every inner task that it lists, and it lists those of the tasks that it reads too.

**Fix.** It goes only to the task's own steps, and an inner task starts as early as any of its owners needs. An owner with no `from` needs the usual start. A revision's steps may be shared later, so they never wait for a `from` in the future.

**Left.** A task that 0.4.0 has already delayed stays so. Delete it and apply it again.

**Tests.** `ReadersTest.aReadersFromDoesNotDelayItsInput`, `norDoesARevisionDelayANewTaskThatSharesItsSteps` and `RandomPlansTest`.
