# Many readers of large results still ended a node

**Found by** an independent test of [the fix for one large result](views-ask-first.md).

**How it showed.** On a 1 GB heap, eight readers each asked for one old result of 90 MB, and the node ran out of heap.

**Causes.** There were four, and each fix only raised the number of readers that it took.

| what was not charged | fix |
| --- | --- |
| A queued line, from when its view let go until its subscription's next turn, which waited behind other views' turns. This was the finder's guess, and mended 10 readers but not 48. | A view charges the lines at the end of its turn. |
| A view with no readers, which the reads and wake-ups in the loop's queue still pointed to. This is from reading the code: a histogram after the change showed one view, but none was taken before. | Its `Nudge` is stopped. |
| The last line of a dropped subscription, in the reply that it remembered. | The reply is forgotten once it is sent. |
| All but the last of the lines that one view made in one turn, for readers of neighbouring results. A heap dump showed seven. | A turn ends once 8 MiB of lines are uncharged. |

Charging each line as it is queued would have been simpler. But the view then still holds its working space, so lines that fit a moment later would be dropped.

**Tests.** `LargeLinesTest` has one for each, seen to fail. The finder's script passed with 40, 80, 120 and 160 readers, of whom most were told `overloaded` or cut off.
