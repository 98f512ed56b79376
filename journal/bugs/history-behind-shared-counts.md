# A later task could not use history if it shared its counts

**Found by** an independent test of contracts.

**How it showed.** With a 10 s `MEDIAN(load)` running, a new 300 s one started at second 831 of a stream that held all 600 of its seconds. `MEDIAN(load + 1)` started at the first.

**Cause.** A measure had one set of counts, whose floor follows the windows that use it, and a floor only rises. A task's start went by that floor, although the blocks could have given the counts again.

**Fix.** A task starts at the first window that either the blocks or some counts hold whole. If no counts of its measure reach that far back, it gets a new set. Each task now names the sets that it reads,
and retention, the owners' trees and deletion go by that. A stored task names none, and reads the oldest set of each measure, as it always did.

**What that broke.** An independent test of the fix found two things that still took a measure to have one set. The limits of a node counted measures, so tasks added after a backfill took sets without end.
They now count sets, and a task for whose own there is no room shares, and starts later, since refusing it would refuse what used to work. And work was given its priority by measure, so an older set had none, and outranked all.

**Not done.** Lowering the floor and refilling the rings would have kept one set. But a ring is filled in order, by the boundaries of each slide, which are forgotten once it is safe. Replacing the set under
the running tasks would make them late. I also designed joining two sets once one is whole for all their tasks. The tasks that moved would miss ceilings while their trees loaded, only to save CPU, so I left it.

**Tests.** `LaterTaskTest.itStartsAtTheFirstSlideThoughItSharesItsCounts` failed before, and now checks the medians too. `eitherOfTwoSetsOfCountsCanGoWithItsTask` deletes each in turn. `withNoRoomForMoreCountsItSharesAndStartsLater` failed with the first fix.
`neitherSetOfCountsDelaysAHigherPriority` fails with 9f2ffe88 undone: results of priority 10 then come up to 31 s after their windows, and with it after 3.1 s.

**Cost.** Such a task costs what one with another expression does, for as long as both live, though a dry run still lists its counts as shared. Under a manual clock that is most tasks that are added after a backfill.
