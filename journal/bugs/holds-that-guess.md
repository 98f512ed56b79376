# What holds still guess

These were admitted at the release of 0.3.0, but for B78, which an independent test found.

## Fixed

- **J46.** A missed last second waited for a split's children to elect leaders, since they were asked only once it was due. The leader now asks from the end of that second, and keeps each reading that they report. The test in `SilenceAtFenceTest` has lost its mark.
- **`fourMissedSeconds…`** waits 9 s, down from 12. The 7 s that the journal had claimed fails, as does 8, on 0.3.0 too. The 3 s of 0.2 cannot return: when the first second is due, the log is that of `aSteadyFleetIsHeldForTheRestOfABacklogThatStops`, which must be held.
- **J6**, the short gap: see [the first homes](first-homes-of-an-outage.md).
- **J3, slow fleets.** Rhythms counted after 20 repeats, which takes three minute keys eight minutes. Six now do, once the fleet has reported for 20 s. With six throughout, such fleets lost 22% and 36% of their backlogs, down from 48% and 61%, and no healthy one was held longer. `norDoesAYoungFleetOfThreeSlowKeys` has lost its mark.
- **J47.** The margin went by the least count's square root, though chance goes by the usual count. With the median's, the old test passes, and irregular fleets lose no more. The rate was never one in 200,000: fifty other seeds had none in ten million seconds, before or after. No threshold makes it zero.
- [J1](devices-of-a-lost-node.md), [J6 and J7](homes-that-resume-in-an-outage.md), [J27](a-later-controller-and-a-hold.md) and [B78](a-copy-of-the-window.md) have their own entries.

## Tried, and open

Where two runs write the same log until a second is due, the leader must delay both or lose one. These are percentages from `HoldTrials` on one partition: the backlog lost when 30% stop, and the healthy time held.

| | attempt | fleet | lost | held |
| --- | --- | --- | --- | --- |
| J2 | Trust every rhythm | 30 and 200 keys that report on change | 77 to 16 | 3 to 58 |
| J2 | Leave nothing of a count to chance | The same | 77 to 22 | 3 to 59 |
| J2 | The same | Four busy keys | 80 to 0.1 | 0 to 74 |
| J41 | Under 20 keys, leave out the home that owes most | Tiny, churning | 9 to 51 | 71 to 33 |
| J41 | The same | Tiny, steady | 0 to 45 | 0 |

Both are marked in `HoldRuleTest`. What is left of J3, tiny fleets that skip or report on change, is J2.

## Open, with two histories

Nothing new was built for these.

| | one history | its twin | marked in |
| --- | --- | --- | --- |
| J4, J8 | A sender with 3% of the keys is 29 s behind, and does not say so. | 3% have left, which `below` says is not held. | `RandomSilencesTest` |
| J10 | Devices have a backlog for a restore's gap. | The old cluster acknowledged those readings, and nobody will send them. [Holding the gap](../decisions/online-backup.md#the-gap) delays every restore by `outage.lateness`. | `OwedSecondsTest` |
| J38 | A home leaves in a hold. | It is cut off. [Letting go of homes that had left even before the hold](coverage-of-homes-with-no-rows.md#what-lost) lost readings. | `EarlyCloseTest` |
| J40 | Rows that are turned away unread are all new. | One is of the second that is due. | `LatecomersTest` |

The first row is a way to get J4's refusals. The large runs that showed them were not repeated.

## The checks that had been loosened

| check | now |
| --- | --- |
| `--silent` skipped both checks of holds | It runs them, for a home that has nothing in the second and a key that had reported every second until then. Seed 96 then found a refusal, [since cured](homes-that-resume-in-an-outage.md). |
| `ShortSecondsAreHeld` wrote off every stopped key | It does so only where a hold may have run out, a key may have been freed, or the partition is a child. A quarter of the metered scenarios have an outage that spreads by 4% a second. With the rule for arrears taken out, seed 429 fails. |
| `ThinSecondsAreHeld` needs the whole stream thin | Left. Without that, seed 30 of `--silent` fails for one partition of a stream that is not thin, and `below` is a share of the stream. |
| `OnlyShortSecondsAreHeld` | Left. Of 150 seeds, eight needed the 500 ms in which a close is logged. None needed the other three excuses, but each stands for [a hold that the manual describes](../decisions/held-up-readings.md). |
| `OutageTest`, regular lulls | Left. A lull that outlasts the lateness begins like an outage. So does a fleet that shrank only 4 s ago, whose old test is back, marked. |
