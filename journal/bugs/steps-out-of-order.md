# A loop's steps could overtake each other

**Found by** a reading of `Worker`, and confirmed by unit tests. No wrong result was traced to it, and it was not looked for on real nodes, where nothing shows it.

**Cause.** A loop runs its tasks in order, and roots, feeds and views rely on that. But a step that had waited 5 s behind a higher priority was moved to upkeep's queue,
and the next step of the same loop could then run first from the old one. `forWorkWhile` had the same mistake whenever its condition changed, as when a subscriber caught up.

**Fix.** Upkeep is given a turn and not a step. The turn goes to whichever step is then the oldest (`d2698356`).

**Tests.** `WorkerTest.anOverdueRequestIsNotOvertakenByTheNext` and `aLoopKeepsItsOrderWhenItsStepsChangeKind` failed without it.

**Cost.** A loop that has just become live may wait for the turns that it had asked of upkeep.
