# The counts of open seconds were not charged

**Found by** reading the code of estimates, against [the rule that all growth is charged](../decisions/heap-budget.md).

**Cause.** A value range keeps what the partitions have told it of each open second, for estimates. Only those that a lookahead had counted were charged, and there is none for the first 100 seconds of a hold.
Combiners charged theirs, but only once a second.

**Not shown on real processes.** Ten medians over 86 held seconds of 60,000 distinct values ended no node of 192 MB: live heap was 55 MB. In the simulation one such task kept some 3.7 MB, so it grows with tasks, and nothing bounded it.

**Fix** (`e995b0ee`). Each answer is charged as it comes, below every task. If it must give way, the range forgets its counts and asks for none for 10 s, since asking at once would have the partitions count them all again.
Any subset of the readings gives a true bound, so only estimates are lost.

**Test.** `OpenCountsHeapTest`. Its first draft looked a second after the eviction, and found nothing given back: the root had by then asked the range's other replicas.

**A lead that was cleared.** We also suspected the thin pages of a backlog that comes a few homes at a time. On a real node, 352,000 spilled pages over 3,000 held seconds were charged 46 MB, logs included, and live heap had grown by 31.
