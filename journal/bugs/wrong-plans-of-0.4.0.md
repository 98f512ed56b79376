# Wrong plans of 0.4.0

A running task keeps its plan, so the fixes do nothing for one with [a global of a folded day](global-of-a-folded-day.md), [moved blanks](blanks-that-moved.md), [a replaced input](only-the-newest-revision-was-checked.md) or [a wrong origin](origin-of-a-moved-task.md).

At level 2 the controller checks each task once (`WrongPlans`), and notes that in the new field `checked`. A task is suspect if its plan has a mark of those faults, or it reads a task that was revised. A suspect's root decides nothing until the query has been planned again and compared. If it is wrong, its readers' windows get a gap, and the fresh plan takes over as a revision would, at the first undecided result. A first draft let the wrong plan fail on until an ordinary switch, and lost a day's result to a manual clock that moved just after `finalize`.

| option | why not |
| --- | --- |
| Only fail it, and hold its input | Nothing would free the disks until a user acts. |
| Raise its revision | The user's own manifest would get 409 from then on. So the new plan has the same number. |
| Judge by the marks alone | An alert with `0 AS zero` has the mark of a blank. |
| Compare whole plans | Sound plans differ in shape between releases. |
| Store nothing, and check at each change of controller | Suspects that are sound would wait for a cold planner each time. |

**Cost.** At `finalize`, a sound reader of a revised task waits once for the planner.

**Left.** Results fail, with the reason, between `finalize` and the new plan's first whole window, unless the input is retained. If the new plan is refused, as for a task with 16 revisions, the task goes on failing, and holds its input until it is revised or deleted. An alert's new plan takes over the keys that the wrong one had firing.

**Tests.** `WrongPlansTest` runs plans that the released 0.4.0 compiled. A wrong origin needs 0.4.0's controller, so it has no test in CI.

## It failed a sound alert

A tester's alert had `1 AS severity` as its second column, and a column that was appended since had made a name in its SQL ambiguous. With no fresh plan to compare, the constant passed for a blank. Now a constant in an alert's own query counts only if a fresh plan lacks it. So where the SQL is now refused, a blank there goes unnoticed, as does a replaced input. `WrongPlansTest.aQueryThatIsNowRefusedIsFailedOnlyByAMarkThatCannotBeChance` shows it.
