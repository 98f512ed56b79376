# The first release's plans still fail near 2^63 (J57)

[A review of changed tests](../measurements/tests-that-the-cures-changed.md) recorded that such tasks must be added again. A descending percentile, as the first release planned it, fails aloud on the lowest `BIGINT`. It is still open, and was only studied.

**Cause.** That plan negates each reading, and today's mirrors it, which cannot overflow.

**Why the plan is not rewritten.** Counts, checkpoints and feeds hold the negated values. Negation maps the other 2^64 - 1 numbers onto themselves, so there is no room above them for one more, and a new measure would misread all that is stored.
The sum of two scales looks easier, as dropping its cast changes no value that fits. But a reading that went into a window as a failure would then leave it as a number. That too was only reasoned, and not built.
A cure must build the task again from its readings, which adding it again does. `FirstReleasePlansTest` marks it.
