# With the controller short of heap, a stuck task still stopped those that share its window

**Found by** a reading of [the first fix's notes](tasks-that-share-a-window.md). In the simulation, with the controller's budget 95% full, a healthy task stopped at slide 8,192 of 10,000.

**Cause.** Summaries were kept for the stuck task for as long as the budget had room, and then no more were made for anyone.

**Fix.** When heap is short, each task keeps its next 1,024 summaries, and those between it and the task ahead are let go (`KnownSummaries`). The rings still hold their counts, since retention follows the slowest task.
A task that comes to such a gap has it found again.

This had been turned down because an owner has one tree for a window, which two readers hours apart would reload at every turn. But a stuck task reads nothing, and once it moves they take turns that pay for the reload:
a turn back lasts until it has brought something, and then as long again, or a second at least. Two simpler ways were designed and dropped. A second series for the slow task would cancel the first one's
requests at the owner, each for ever. And alternating at each try would never let a large tree arrive, or would wait a second each time for new slides that a manual clock does not have.
So the others get their turn only when the counts' mark shows that there is something new.

**Tests.** `StuckTaskTest.aStuckTaskHoldsUpNoOtherOnAShortBudget` failed before, and now also checks all of the stuck task's results. `KnownSummariesTest` moves four tasks at random.

**Cost.** None while the budget has room. While a task catches up across a gap, the others' results come in bursts a few seconds apart, plus two reloads of a large tree.
