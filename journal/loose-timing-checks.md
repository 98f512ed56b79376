# Checks of timing that were too loose, and one that was too strict

**Found by** a review of the checks that had been changed after failing, and by seed 7104034.

| check | it was | it is |
| --- | --- | --- |
| `max_rate`, `lateness` and contracts in the simulation | either value, over a range of slides | one value for each slide |
| `ahead` | either value, for the whole run | either only while the call that changes it is under way |
| `remember` | the lesser, for the whole run | the earlier one only for what it had forgotten by the reply |
| a save past the lateness, under `outage` | always accepted | `OnlyShortSecondsAreHeld` asks for a second of that partition that can have been short |
| the audit, for a change whose reply was lost | either value for 15 s on both sides | the slide that the next reply names |
| a degraded result more than 1 s before its ceiling | always a failure | accepted if a status shows that the task was moved to its fallback in an overload, its cause says so, it has all its rows, and its slide has closed |

The last was seed 7104034. In an overload a task stays on its fallback and decides at once, as [Scaling](../docs/scaling.md) says, so the check was wrong.

`OnlyShortSecondsAreHeld` takes a partition's largest second for its usual one, since clients cannot see which 60 it has closed. So it misses a hold of a second that is nearly short.
It leaves out the children of a split. Its first version did not, and failed a child that rightly held against the usual count of the seconds that it had imported.
