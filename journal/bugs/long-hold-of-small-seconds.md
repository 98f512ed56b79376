# The end of a long hold froze the workers

**Found by** an independent test that checked a record of clients' requests: 30 sensors sent a backlog of 12 hours, and another stream's on-time readings were refused meanwhile.

**Cause.** Held seconds close one by one, and each close recounted every open second. An entry's work was bounded only by the readings that it unpacked, and small seconds are never packed.

**Fix.** The count is made once after a run of closes, and an entry closes at most 1,024 held seconds. Entries of older formats have no such bound, so that they replay as they did.

**Cost.** None was seen.

**Test.** `OutageTest.aHoldOfManySecondsEndsOverSeveralEntries`.
