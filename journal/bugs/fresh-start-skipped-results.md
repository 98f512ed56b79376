# A task that began afresh skipped results whose readings were retained

**Found by** an independent test of the operator's tools.

**How it showed.** Two lost machines shared a regrouped stream with a third that had been down for 80 s. Every reading was retained, but the tasks came back with 22 of 147 results. The windows between the loss and the removal were never answered.

**Cause.** A step's output is kept for a minute past need, so it could not refill the third copy, and the tasks began afresh. They were added like any new live task: at the present.

**Fix.** Such a task now begins where its retained results began, if its input reaches that far, and otherwise at the first whole window. Its steps begin early enough for that. Its webhooks go on from what they owed, so nothing old is sent again.

Computing only the step's output again was the first idea, and was dropped on paper. The task's rows at that partition are lost too, and need regrouped blocks from under their floor, which cannot go back since their keys are reused.

**Cost.** Live results wait for that backfill, which spans the shorter of the task's `retain` and the stream's history. The results that are made again say `delayed`, and the record counts them anew. It is still a new task, so subscribers must resume.

**Test.** `LongLagTest` had 29 of 143 results, and 36 of 145 where the control nodes were lost.
