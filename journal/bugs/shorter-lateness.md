# A shorter lateness did not hold from its slide

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** After `lateness` went from 10m to 1s, a reading 20 s late was saved, five slides past the named one. On a manual clock, `{"close": T}` then answered 200 and closed nothing.

**Cause.** Slides close in order, and a row was late only if its slide had closed. `close` added the newest lateness to T. The roots and the watch for overload also went by one slide's own lateness.

**Fix.** A slide refuses new rows once it is past its own lateness, though earlier ones are open. `Timetable.closesAtMs` gives the time at which a slide and all before it are due,
and `close`, the roots' deadlines and `Strain` use that.

**The wait that the specification forces.** Results from the named slide S on wait until the last slide of the old lateness has closed. Slide S - 1 keeps the old lateness, so a reading may reach it until then.
Its exact result cannot come sooner, and results come in order. So S is late by rule, and is labelled `delayed`, with the cause "waited for its window to close".

| way round | why not |
| --- | --- |
| Close the earlier slides early | It refuses readings that are within their lateness. |
| Name the oldest open slide as S | The same readings are refused, and slides from S on already hold some that the new lateness forbids. |
| Begin a task's shorter ceiling later | No result comes any sooner. It only takes the label off. |

A stream that is to go live should be backfilled with its live lateness.

**Tests.** `ChangingTermsTest.aShorterLatenessRefusesFromItsSlideWhileEarlierOnesAreOpen`, and in `TermsChangeTest` the two cases of a shorter lateness. `resultsFromTheSlideOfAShorterLatenessWaitOnlyForEarlierOnesAndSaySo` holds the wait to just what is forced.
