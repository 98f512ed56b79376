# An outage that spreads was never held (B58)

**Found by** an independent test of holds. Three groups of 4% fell silent 35 s apart, and 3,360 of 4,800 readings were refused.

**Cause.** A key that had missed one closed second owed no later one. That was how the rule let departed keys go.

**Fix.** Such a key stays in arrears for 15 minutes, if its rhythm cannot be luck. `Turnover` records when keys came on, and each makes up for one that stopped before it.
What is left counts as a share of the fleet. Arrears are written off when a hold runs out, and while there is no `outage`, so results still wait only once and "stop waiting" still works.
Only the leader's decision to log a close uses this, so old entries keep their verdicts. Snapshots of format 7 carry the record; older entries leave it empty, as an older snapshot does.

| option | what happened |
| --- | --- |
| Count every such key as owing each second | On paper: 1% of a fleet that reports every 10 s would be a tenth of each second. |
| Count it in the seconds of its phase | On paper: with 1% gone from 3,000 minute keys, some phase is more likely than not to lack 5%. |
| Let only new keys make up for it | On paper: in steady churn most arrivals are returns, so arrears would climb. A return counts, and is taken off where that key stopped. |
| Leave a key to chance for each second with arrivals | Built. It held `aHealthyFleetIsNeverHeld("fading")`, which loses a key every 2 s. |
| **And one for each second with departures** | Chosen. |

**The conflict.** Groups that leave for good and groups that are cut off write the same log. A fleet that loses over `1 - below` in groups within 15 minutes, unreplaced, now waits once for `outage.lateness`; 0.3.0 did not.
An outage that spreads by one key a second at a partition, or over more than 15 minutes, is still not held.

`HoldTrials 1` gave the same healthy time held as 0.3.0 in all 22 rows of [the table](../decisions/keys-that-owe.md), and losses equal or 0.2 points lower. That was before the last margins, which only hold less. Three partitions were not measured.

**Test.** `RandomSilencesTest.aSilenceThatSpreads`: 14 of 16 seeds fail on 0.3.0.
