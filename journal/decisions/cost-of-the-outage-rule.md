# What the outage rule costs a large fleet

## The problem

The first profile put the rule at 8 ns a reading on `wild`. Live runs showed worse. At 4 million plugs results fell 10 to 24 s behind, and on `drift` at 8 million the rule took 65% of all CPU.

It was a spiral. A leader examined a held second about five times a second, and each time visited every key twice, with a look at its newest time, several objects and a tree. A partition that lags lacks every key, so it spent on the rule the time that it needed to catch up.

## Changes

The verdicts are the same: `HoldRuleTest` compares them with the brute-force rule, and a checksum of each second's debts on `wild` and `uneven` did not change. Figures are thread CPU for a reading, from one thread that applies six partitions' entries on a busy machine, so only their ratios count.

| change | gain |
| --- | --- |
| Start from bitmaps of the keys with open readings, and count in hash tables | One examination: 59 to 31 ns on `wild`, and 45 to 29 on `uneven`. |
| A partition with over 20,000 keys seeks replaced ones only if it is short without them | Half of what was left of a healthy close's. |
| A rhythm is a `long` | Learning allocated 6.9 bytes a reading, and now none. Nodes inline less than a default JVM, so a benchmark without their options hid this. |
| A rhythm and a last slide share a `long` | 18.3 to 9.3 bytes a key. Gaps over 85 minutes go to a table. |
| Rhythms learn 300 ms after a close | No CPU, but 8 to 9 ns a reading leave the result's path. |
| A held second is examined again after a millisecond for each 1,000 keys that it lacks, and 2 s at most | From five times a second to about once, at a million keys a partition. |

Dropping the memory of the last step, with the records, was a mistake. In the first minute of `moving`, learning took 32 ns without it and 10 with it.

The last row changes when a leader looks, so it can end a hold up to 2 s later. It never waits if the second could close now: only while the second is short, or a sender says that it has more, or its lateness is still running.

A partition with over 262,144 ids also closes one second an entry. Looking further meant copying its rhythms, and learning each second twice.

## Left

A healthy close still visits each key that the second lacks, which is a third of them on `wild`. Most have been away for long. Counting those by slide as they stop and return would leave only the few that have just stopped.
