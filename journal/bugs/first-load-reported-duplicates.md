# A first load reported most of its rows as duplicates

**Found by** a tester: "13,891 saved, 45,423 duplicate", of 59,314 new rows that were each stored once.

**Cause.** A batch that opens many seconds may be saved in part, and is then sent again whole.

**Fix.** A replay counts a duplicate as saved if nothing else can have saved it: its time was out of the clock's reach when the load began, and the load has no earlier row like it. Sending at most 1,024 seconds at a time would have cost a sparse file ten times the round trips, and would not have covered a lost reply.

**Left.** A load with no `--replay`, and rows within `ahead` of a clock that had started, may still be reported as duplicates of themselves.

**Test.** `LoadTest.rowsThatWereSentAgainAreNoDuplicatesOfThemselves`.
