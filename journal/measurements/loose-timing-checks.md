# Checks of timing that were too loose, and one that was too strict

**Found by** a review of the checks that had been changed after failing, and by seed 7104034.

| check | it was | it is |
| --- | --- | --- |
| `max_rate`, `lateness` and contracts in the simulation | either value, over a range of slides | one value for each slide |
| `ahead` | either value, for the whole run | either only while the call that changes it is under way |
| `remember` | the lesser, for the whole run | the earlier one only for what it had forgotten by the reply |
| `TaskIsolationTest` | slowed the machines for 5 s (fdf6455a) | for 15 s again, which passes since work is ordered by priority |
| a first load in `LoadingFilesTest` | any counts of saved rows and duplicates (e3b8381d) | they add up to six |
| a save past the lateness, under `outage` | always accepted | `OnlyShortSecondsAreHeld` asks for a second of that partition that can have been short |
| the audit, for a change whose reply was lost | either value for 15 s on both sides | the slide that the next reply names |
| a degraded result more than 1 s before its ceiling | always a failure | accepted if a status shows that the task was moved to its fallback in an overload, its cause says so, it has all its rows, and its slide has closed |

The last was seed 7104034. In an overload a task stays on its fallback and decides at once, as [Scaling](../../docs/scaling.md) says, so the check was wrong.

`OnlyShortSecondsAreHeld` takes a partition's largest second for its usual one, since clients cannot see which 60 it has closed. So it misses a hold of a second that is nearly short.

**Children of a split.** Its first version failed seeds 75 and 261, and children were then excused for good. That version compared a child with its own seconds only, though it rightly holds against those that it has imported.
It also did not know that a child's seconds stay open until its parent's last has been imported. It now measures a child by all the seconds of its keys, allows for a short second of its parent,
and otherwise excuses it only until the ledger has a result from it. All 226 seeds with `outage` from 1 to 2,000 passed that, with 75 and 261. Their runs have changed since they failed, so those two causes are likely and not proven.

A child that is still importing saves a reading past the lateness though none of its seconds is short. It cannot yet know that. Answering 503 could stop the sender whose backlog its parent is waiting for.

**Silences.** The check first excused any second if it or the next had half of the largest count, which a second reader found too loose. It now asks for five, or all so far. `ShortSecondsAreHeld` asks for the hold of five empty seconds after six steady ones.
