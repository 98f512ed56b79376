# Replacing a tenth of the keys held results for 15 minutes

**Problem.** 1,000 plugs report each second under Voltline's `outage`, and 100 of them get new ids. Exact results were 896 s late, whether the new ids began in the same second, 2 s later or 2 s earlier.

**Cause.** New keys made up only for keys whose first missed second had closed. A tenth at once makes that second short, so it never closed. Where the new ids come later, the count is short for 2 s as well. Where they come earlier, they made up for nothing.

**Rule.** A key that pauses for under 5 s owes nothing. So neither does one whose successor begins within those 5 s, on either side. `Replacements` matches the two by their numbers in each second, over all partitions asked, since a new home hashes elsewhere. A second is short only if it is so both with and without the match, so nothing is held that was not before.

## What this cannot keep

| one history | its twin |
| --- | --- |
| 100 plugs get new ids at second 70. | 100 plugs are cut off at second 70, as 100 others are switched on. |

The two logs are the same until the backlog comes. 0.3.1 saved that backlog, by holding both. Any cure of the first refuses the second, so the aim of refusing nothing that 0.3.1 saved cannot be met in full. `ReplacedKeysTest` asserts that `late`. With [declared progress](declared-progress.md) both are right.

The rest of the design makes that twin as rare as it can. The wider rules were rejected on paper, and each case is in the test.

| wider rule | the outage that it would hide |
| --- | --- |
| Keys that come back count too. It needs no new state. | One gateway returns as the next goes down, as in any rolling restart. |
| New keys count whenever they came. | Any outage of a fleet that has grown lately. |
| Any new keys nearby count. | One in a fleet that grows by 1% a second. So the unmatched keys of the 10 s before are taken off. |
| Any number counts. | A gateway that fails as a large region comes on. So the fleet must keep its size, within `below`. A few new keys do not count either: they must make up for four in five. [Half was too few](../measurements/cures-tested.md). |
| A new key may count in each second. | An outage 7 s after a replacement. |

Asking for equal numbers would be narrower still. But a partition of 33,000 keys asks nobody, and with homes of seven plugs its leavers and newcomers differ by about 6% by chance.
Asking for the same home would be narrower too, but would not cure a fleet whose first key column is the device.

The match reuses the 5 s and `below`. Four in five is a new threshold, which leaves three times that chance.

**Still held.** Replacements that are more than 5 s off, or too few by over a fifth, or too many by over `1 - below` of the fleet, and those of keys whose rhythms are not yet proven.

**Cost.** The leader makes one more pass over its keys for each second. That was not measured. Replicas remember how many keys were new in each of the last 930 seconds, which snapshots of format 8 carry. No verdict rests on it.
