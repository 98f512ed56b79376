# A shorter lateness did not hold from its slide

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** After `lateness` went from 10m to 1s, a reading 20 s late was saved, five slides past the named one. On a manual clock, `{"close": T}` then answered 200 and closed nothing.

**Cause.** Slides close in order, and a row was late only if its slide had closed. `close` added the newest lateness to T. The roots and the watch for overload also went by one slide's own lateness.

**Fix.** A slide refuses new rows once it is past its own lateness, though earlier ones are open. `Timetable.closesAtMs` gives the time at which a slide and all before it are due,
and `close`, the roots' deadlines and `Strain` use that.

**What stays.** Results from the named slide on still wait until the last slide of the old lateness has closed. They are labelled `delayed`, with the cause "waited for its window to close".
The only way round is to close the earlier slides early. That refuses readings which are within their lateness, and begins the change before the slide that the reply names. So it was not built.
A stream that is to go live should be backfilled with its live lateness.

**Tests.** `ChangingTermsTest.aShorterLatenessRefusesFromItsSlideWhileEarlierOnesAreOpen`, and in `TermsChangeTest` the two cases of a shorter lateness. `resultsAreOnTimeFromTheSlideOfAShorterLateness` shows what stays.
