# A warm writer that was short of CPU gave no notice

**Found by** a tester. A writer with 10 ms of CPU in every 400 lost readings that it had taken 1.6 s before their close, whenever a node froze.

**Cause.** A lane that had once had a quick verdict measured its wait on the loop's clock, which gains 25 ms a turn at most. So did the batch interval.

**Fix.**

- Every lane goes by real time, for notices and for the interval. [The objection to that](../decisions/three-refusals.md) was that a pause makes the program's threads look silent, which [now costs only the pause](a-quiet-thread-held-results.md).
- Real time alone is too late: the tester's trial of it still lost one freeze in three. The turn that sees 0.5 s pass may come at 0.8 s, the socket's thread may run a turn later, and the node took up to 250 ms more. So a writer whose turns are slow speaks two turns early (`Turns`). It goes by the second longest gap of the last 5 s, so that one collection starts no notices.
- A node passes on at once a notice about a second that is due within 0.5 s. Doing so for every notice could multiply its messages by 50.

**Tests.** In `NoticesTest`, five of six cases of `aWriterThatIsShortOfCpuGivesNoticeWhenANodeFreezes` fail on the loop's clock. Without the early notice only a seed of `throughRandomFaultsNoReadingIsRefusedAndResultsRecover` fails. `SlowNoticesTest.aNoticeAboutASecondThatIsNearlyDueIsPassedOnAtOnce` has the node's part.
They replace `StarvedWriterTest`, which slept.

[On real nodes](../measurements/the-writers-scripts-again.md), the tester's script and its control pass.

**Cost.** A writer that keeps missing turns of 250 ms gives notices all the time, so on an uneven fleet results wait for its word.

**Left.** One whose turns are so far apart that a reading's second closes between two is a paused writer. Only declared progress covers that.
