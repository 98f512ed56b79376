# What holds still guess

These were admitted at the release of 0.3.0, but for B78, which an independent test found.

## Fixed

- **J46.** A missed last second waited for a split's children to elect leaders, since they were asked only once it was due. The leader now asks from the end of that second, and keeps each reading that they report. The test in `SilenceAtFenceTest` has lost its mark.
- **`fourMissedSeconds…`** waits 9 s, down from 12. The 7 s that the journal had claimed fails, as does 8, on 0.3.0 too. The 3 s of 0.2 cannot return: when the first second is due, the log is that of `aSteadyFleetIsHeldForTheRestOfABacklogThatStops`, which must be held.
- **J6**, the short gap: see [the first homes](first-homes-of-an-outage.md).

## Open

No fix was built for these. Where two runs write the same log until a second is due, the leader must delay both or lose one.

| | why | marked test |
| --- | --- | --- |
| J2, irregular fleets | A quiet key and a cut-off one write the same log. [Trusting their rhythms](keys-that-owe.md) held healthy fleets 51% of the time. Counting only proven rhythms left the loss at 78.1%. | `HoldRuleTest.aThirdOfAFleetThatReportsOnChange…` |
| J3, tiny fleets | The same, with too few gaps to learn from. | `HoldRuleTest.norDoesAYoungFleetOfThreeSlowKeys` |
| J41, healthy fleets held | A departure and an outage write the same log until the deadline. | `HoldRuleTest.aTinyFleetThatChurnsIsNotHeld` |
| J6, a backlog with holes | A reading that is yet to come and one that was never taken look alike. Waiting would withhold any home that lost a reading until the hold ends. | `EarlyCloseTest.aBacklogThatLeavesOutOneSecond…` |
| J47, one second in 200,000 | Any threshold on random counts has false alarms. A wider margin would pass this seed and refuse more backlogs. | `RecentCountsTest.chanceAloneMakesNoSecondShort` |
| J38, churn under `keys: silent` | A plug that leaves in a hold looks like one that is cut off. | `EarlyCloseTest.aHomeThatLeavesInAHoldIsNotWithheld` |
| J7, refusals in such a fleet | Probably B56 and J6. The run was not repeated. | none |
| J40, a 429 delays results | Rows that were never read may belong to any second. | none |
| J8, overload without `outage` | Such a stream has asked for seconds to close on time. | none |
| J1, the last MQTT devices | Not tried. It needs a hold on the fact that a node was lost. | none |
| B78, a hold reloads the window | Not tried. A fork would have to copy windows that cannot be checkpointed. | none |
