# A joined monthly bill skipped a month

A tester added a monthly bill with a join on 10 January, and its first result was for March. Alerts and daily tasks did the same, and so did any month that was added on the last day of the one before.

**Cause.** A reader's vertex started just before its input's first result, as if rows could have come at any second before that. So the reader's first window, which holds just that result, was not whole.

**Fix.** The vertex starts at the last result that it lacks. Counts need one more slide before a window, so the derived stream's floor is one lower, and `Starts` keeps windows out of that slide. Starting the vertex there too would have had it wait for ever for a result that has expired. The lead that inner tasks had with `retain`, to make up for the lost result, is gone.

**Test.** `ReadersTest.aReaderStartsWithItsInputsFirstResult`.
