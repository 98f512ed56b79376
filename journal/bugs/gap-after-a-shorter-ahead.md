# A gap ended too soon once `ahead` had been shortened

**Found by** an independent test of [the gap from lost logs](gap-from-lost-logs.md).

**How it showed.** Readings were saved 75 s ahead while a replica was down. `ahead` then went from 2m to 5s, and the other two machines were lost. A result had 42 of 60 acknowledged rows, and no `gap`.

**Cause.** The gap reached the present `ahead` past the removal. A restore made the same mistake.

**Fix.** Both ask `StreamEntry.reachAt`, which also counts each earlier `ahead` from the slide at which the next terms were adopted. That slide is logged, and lies past the clock at which any partition heard of them. Terms with a longer `ahead` than the newest are now remembered until the floor has passed their reach, or a second change would have brought the bug back.

The adoption could instead report the newest slide that holds a reading. That would be tighter, but needs a new reply and a new stored field, and was not built.

**Test.** `LostSecondsTest.aLiveGapReachesReadingsThatWereSentBeforeAheadWasShortened`. It fails without either half. The restore has no test of its own.

**Cost.** After a load with `ahead: 1d`, a restore or two lost machines within a day of shortening it give a gap to the end of that day, even if nothing was sent so far ahead.
