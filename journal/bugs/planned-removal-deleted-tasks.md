# A planned removal deleted healthy tasks

**Found by** an independent test of the operator's tools. After a drain and a `remove`, with no fault, 9 of 40 tasks that caught up by over a minute were deleted and added again. Their retained results went with them. [The cure of a stuck removal](stuck-after-a-removal.md) had brought this in, and it was in no release.

**Cause.** After any removal the controller asks how far each suspect feed's copies reach. It held the answer against the marks of its *next* survey. A partition that had only been waiting could leap in between, so that its input's floor was past the old answer. That is just how a loss looks.

**Fix.** An answer is first held against the state from before the question. A mark of that state was true before the copies answered, so falling short of it is a fact. The same test now guards rows, counts and joins, where a stale answer would have lowered a safe mark.

Waiving nothing when the removed node held nothing would have cured this case. But the race would have stayed after every real loss.

**Test.** `PlannedRemovalTest` lets a join leap at 30 moments between two looks. It failed at the first leap.
The finder's script then passed, under manual clocks and under a wall clock.
