# Backlogs that early closes refused (J6, J7)

**Found by** the checks of `keys: silent` at its release. A churning fleet had 1,499 readings refused, untraced, and so had a backlog that was sent with a hole.

Listing each refused key of a churning `FleetTrace` gave three kinds. The guess had been B56, which was none of them. The run with 50,000 plugs was not repeated.

| refused | cause | now |
| --- | --- | --- |
| The last five seconds of a home that was new in the outage | Its first live reading made it known, and cleared it for the seconds that had yet to close early. | They stay open for it. |
| A home that was away, and resumed while cut off | [A change of the same day](coverage-of-homes-with-no-rows.md#what-lost). | Taken out. |
| One plug that does so while its home reports | Nothing tells it from a plug that is still away. Waiting would withhold every home that has one unplugged. | Open, and marked in `HoldRuleTest`. |

**The hole.** A home was settled once it owed nothing, and a gap of under 5 s owes nothing. It is now not settled while a key that never skips lacks a second that is open for it.

**Cost.** A home that really lost such a reading stays withheld until that second closes. For a key that skips, a hole is no evidence, and is still closed.

**Tests.** `HoldRuleTest.homesThatChurnLoseNoBacklog…` failed, and `EarlyCloseTest.aBacklogThatLeavesOutOneSecond…` lost its mark.
`noSecondIsHeldForReadingsThatItWouldRefuse` needed the very refusal that is now cured. Its homes now skip a reading first, and its assertions are unchanged.

**One more.** Once `--silent` checked holds again, seed 96 refused the reading of a home that had nothing in a held second. One of its keys had lapsed, and a slow one that was not due cleared the home. That is no evidence, and no longer counts against a lapse.

## The cure of the hole was undone

**Found by** an independent test of these fixes. A home that lost one reading was withheld for the rest of the hold, whether it had sent a backlog or had never been away. With 0.5% of readings lost at random, a 10% outage fell under a `min_coverage` of 0.8 in 36 s. Each cost had been written down, but not that it adds up with every second.

**No rule serves both.** In one history a home leaves out a reading and sends it ten minutes later. In the other it never made it. They are alike until then, and only the second allows its rows to be shown. A refusal is told to the sender and is in the manual, so that side was taken, as in 0.3.0.

- A home is again settled once it owes nothing.
- A short gap makes a home silent only if the keys that owe do not explain the second's shortfall, as in 0.3.0, or if more keys have one than have reported.

**Left.** A home that loses all its readings of just such a second is withheld until that closes.

| tried | outcome |
| --- | --- |
| Settling homes that sent no backlog, after `lateness` (on paper) | Each lost reading would still withhold a healthy home for some seconds. |
| Going by the shortfall alone | Seed 96 of `--silent` refused a second of five homes, whose later batches had overtaken it. It was empty, but at 20 readings a second the count proved nothing. The check was kept. |
| Awaiting every gap in a hold's first second | A wrong guess at that seed, whose hold had begun earlier. |
| Ignoring the short gaps of homes that are silent already, in the second after them | `silencesThatOverlap` lost ten readings of keys that report four times a second. |

**Tests.** In `EarlyCloseTest`, `aHomeWhoseBacklogLostAReadingIsSettled` and `aHealthyHomeThatLosesAReadingIsNeverWithheld` failed. `aBacklogThatLeavesOutOneSecond…` and `soDoesAFewHomesGap…` are marked, so J6 is open again.
