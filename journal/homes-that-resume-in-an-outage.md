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
