# A task and its namesake

**Found** by an independent test of names and bounds. `FROM "peak"` read the task `Peak`.

**Cause.** The binder preferred the exact name, but Calcite's validator had already rewritten it as the first that matched in any case.

**Fix.** `TaskNames` shows the validator only the task that the query spells. A third spelling, or both in one query, is refused; 0.3.0 read the first task for all of them. Refusing namesakes, as for streams, would not have helped a cluster that has some.

**Test.** `NamesTest.aTaskIsReadByItsOwnSpelling` and `aSpellingThatCouldMeanEitherIsRefused`.
