# Empty range owners moved the safe mark past their real disks

**Found by** an independent test of the fix for [empty replicas](empty-replicas.md).

**How it showed.** The three owners of a value range booted with empty directories while readings came, and then went back to their own, as their status advised. Global tasks never yielded again, although every block was intact.

**Cause.** An owner goes on from the safe mark, whatever it lacks before that. The empty ones reported their new counts, and the mark followed. The slides in between then went with the empty directories, and safe slides are only ever copied.

**Fix.** A copy of counts that lacks the slide at the mark does not move it. The blocks are kept from there, so the real disks compute the rest.
Asking for a whole copy would have been simpler, but then damage in every copy to a slide that nothing needs any more would have held the mark for ever.

**Test.** `RestoreTest.tasksGoOnAfterARangesOwnersHaveOnceBootedWithoutTheirDisks`.

**Still open:** counts that have no safe slide yet, as on a manual stream that has closed none. A reading of this fix found it, and `YoungCountsTest` shows it.
The empty owners then lack nothing, so they serve and move the mark. Back on their real disks they say that a slide is on no disk, and the tasks must be applied again. No answer is wrong.

| not built | why |
| --- | --- |
| Never letting a disk that is newer than the counts move their first mark | Disks that are really gone cost nothing today. The blocks would then be kept for ever, and nothing would say so. |
| Computing safe slides again from the blocks | After a restore, the blocks may differ from those that results were made of. |

**Cost.** While no two owners reach the mark, the stream's blocks are not dropped. If all three disks are really gone, that lasts until the tasks are deleted.
