# Empty range owners moved the safe mark past their real disks

**Found by** an independent test of the fix for [empty replicas](empty-replicas.md).

**How it showed.** The three owners of a value range booted with empty directories while readings came, and then went back to their own, as their status advised. Global tasks never yielded again, although every block was intact.

**Cause.** An owner goes on from the safe mark, whatever it lacks before that. The empty ones reported their new counts, and the mark followed. The slides in between then went with the empty directories, and safe slides are only ever copied.

**Fix.** A copy of counts that lacks the slide at the mark does not move it. The blocks are kept from there, so the real disks compute the rest.
Asking for a whole copy would have been simpler, but then damage in every copy to a slide that nothing needs any more would have held the mark for ever.

**Test.** `RestoreTest.tasksGoOnAfterARangesOwnersHaveOnceBootedWithoutTheirDisks`.

**Cost.** While no two owners reach the mark, the stream's blocks are not dropped. If all three disks are really gone, that lasts until the tasks are deleted.

## Counts with no safe slide yet

**Found by** a reading of that fix. On a manual stream that had closed no slide, the empty owners lacked nothing, so they served and moved the mark. Back on their real disks they said that a slide was on no disk.
A range that was added to older counts had the same fault, since any owner made up the empty slides before its first.

**Cause.** Any directory could begin a ring. For a log, only one that is [older than the group](empty-replicas.md) may.

**Fix.** Rings follow that rule. A range notes the version that made it, and new counts begin with an empty slide that is already safe. A newer directory must copy that slide, so the rule above covers young counts as it stands.
A ring's floor can now be one below its start, which a later task's first window allows for.

| not built | why |
| --- | --- |
| Never letting a disk that is newer than the counts move their first mark | If the disks were really gone, the blocks would be kept for ever, and nothing would say so. |
| Letting the first survey make the empty slide safe, with no version | It leaves the first seconds open, and on a wall clock those are the whole fault. |
| Computing safe slides again from the blocks | After a restore, the blocks may differ from those that results were made of. They may also be gone. |

**Tests.** `YoungCountsTest`. Four of its five cases failed before, and the fifth guards the refilling of one owner at a time. Six real nodes showed the fault before the fix.

**Cost.** If all three disks of a young range are really gone, the tasks must be added again, as for an older range, and the status says so. The map has one more field.

**What is left,** from reading. Counts that an earlier release made have no such slide. And a task that is *added* while three nodes run on the wrong directories has its counts on those.
