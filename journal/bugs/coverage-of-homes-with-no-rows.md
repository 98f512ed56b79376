# Coverage took no rows for unknown rows

**Found by** independent tests of [the first fix](coverage-of-unknown-rows.md), and by the simulation.

| how it showed | cause | fix |
| --- | --- | --- |
| With `HAVING`, 40 of 50 rows gave 0.656. After homes had left, 450 of 500 gave 0.667. Tasks waited. | An item lists only the withheld homes that had rows, so one with none passed for unknown. | A home is unknown only if it was silent by the partition's first result, or came on in a hold. The log's spells say both. |
| Seed 67 of `--silent` gave 0.9575 for 221 of 231. | A split's child counted an unknown home against all keys of the last five minutes, many of which had no rows. | Only keys of the window count, and a part of a row is a row. |
| A task added in a hold gave 0.87 for 80 of 200 rows, and for 5 of 125. | Keys stood for rows whatever the task grouped or filtered by. | Each unknown key has at least one row. If the task groups by home, homes are counted. |

**Cost.** A task with a filter that is added in a hold, or split in one, can still claim less than it has. That cannot be helped in general. A home has been silent since before the task began, and its backlog either passes `WHERE load > 0` or does not. Until it arrives the cluster has the same bytes, and the true shares differ. Too low a coverage only delays a result. A filter on the key alone could be tried on the silent keys, which was not built.

**Tests.** Four new cases of `CoverageOfRowsTest`. The one for new homes pins what was already right.

## What lost

- **Zeros in the items**, on paper. Replicas of two releases would write different bytes for one result.
- **Closing held seconds for homes that others had replaced.** It was built, and taken out within the hour: a churning fleet lost 166 of 6,726 readings of its backlog, from homes that [resumed during the outage](homes-that-resume-in-an-outage.md). So a home that left in the last 15 minutes is withheld, and costs coverage while it has rows in the window.
- **The lesser of the two shares, for their product**, on paper. With 30% unknown and another 30% known, it says 0.57 for a true 0.4.

## The bound of `OutageLabels` cannot be put back whole

Without a new home its lower bound is that of 0.3.0. With one, 0.3.0 demanded exactly 102/120 of a result that lacks the new home's rows too, which overstates. So that factor stays, and `homesThatAreNewInAHoldCountByTheirKeys` demands the true share exactly.

A home whose first reading comes in the seconds before a hold is declared, and that is at once in doubt, still counts as having no rows. That was not reproduced.
