# One home for window arithmetic

**Problem.** Local days and months end at uneven times. A plan had only a step, an offset and a length, and callers in five modules did their own sums with them. "The first end from here" was written three ways. Each would have been silently wrong on a day of 23 hours.

**Decision.** `Schedule`, in `engine/query`, answers the questions: `isEnd`, `endThrough`, `endBefore`, `endFrom`, `endAfter`, `countEnds`, a window's `startOf`, and `thinnedTo` for the bases of rows. `QueryPlan.schedule()` makes it from the stored fields, so no stored byte changed. A calendar can answer each from a list of transitions in the plan.

Reading the callers showed three kinds:

| Kind | What it calls | With a calendar |
|---|---|---|
| Needs the exact end or start | The questions above | Right, unchanged |
| Needs a bound: an estimate, a margin, how far a flaw may reach | `longestStepSeconds`, or the plan's window length | Safe, if the plan's length is that of the longest window |
| Works only with even steps | `evenSteps` | That call must throw, so the caller is rewritten or the query refused |

The last kind is `Extremes` (periods of several steps), `KeyedRows.historyOf` (`History` has a period), `GlobalWindow.newestSlideOf` (counts are shared by length), `WebhookEdits` (a duty stores its step), `WantedSlides` (where a reader's step meets the task's), and the planner's `Frame` and `PlanPrinter`. `ArchitectureTest` keeps everyone else from the plan's raw step and offset.

**Options not taken.** None was built or timed.
- *A schedule as a part of the plan's record.* That changes the stored JSON, or needs a mapping to hide the change.
- *The length inside the schedule.* One query has windows of several lengths that share their ends, so `startOf` takes the length.
- *An interface with one class for each kind.* There is one kind so far. The constructor is private, so this can follow without touching callers.
- *Stopping at the ends of a long.* Slides use `Long.MIN_VALUE` and `Long.MAX_VALUE` for "never", and the old sums wrapped round there. Saturating would be a change of behaviour for about a hundred calls, so answers that do not fit still wrap.

**One difference.** The old sums took the offset from the slide first. That overflowed within one step of the ends of a long, and gave slides that were no ends. Now every answer that fits is exact. No clock reaches those slides.

**A limit.** Value-range counts (`WindowedRing`, and so `RangeWindow`) and the value index take a length and no schedule. Tasks with different steps share them, and they slide at every second. A calendar window must be folded from shorter tasks, and must not reach them.

**Test.** `ScheduleTest` compares each question with a list of ends found by `BigInteger` division: round zero, at today's times and their negatives, and at both ends of a long.
