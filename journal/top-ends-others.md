# One `top` call ended a task's other subscribers

**Found by** an independent test of [the fix for large results](views-ask-first.md), which caused it.

**How it showed.** Five subscribers by key were being served. The dashboard's `top` needed a line that did not fit, and all five ended with `overloaded`.

**Cause.** A view that is refused heap must be discarded, and it failed all its readers, whoever's line it had been writing.

**Fix.** Only those who want the same rows fail. The others leave the view, and load another. Failing only the one reader would have made a thousand like it each load a view in turn.

A test of this fix showed that two subscribers to changes do not want the same rows, if one of them still needs its first, whole line.

**Cost.** The others still wait for that load, each time that the call is made.

**Test.** `LargeLinesTest.aLineThatDoesNotFitEndsNoSubscriberOfOtherRows` and `aFirstLineThatDoesNotFitEndsNoSubscriberWhoNeedsOnlyChanges` failed before.
