# A task's export failed once a result had expired, and waited for the future in silence

**Found by** a tester. With no `--from`, the export exited with 1 for any task that was older than its `retain`. With an `--until` months ahead it printed nothing and never ended.

**Cause.** It subscribed from the task's first result ever, through an `--until` that it had not checked.

**Fix.** It starts again at the `oldest` that the refusal names, and says so. An `--until` past the clock of any of the task's inputs is refused, as a stream's is. A wait of 10 s for earlier results is told.

**Cost.** A future `--until` is refused even if no window ends between the clock and it.

**Test.** `ReadingBackTest`.
