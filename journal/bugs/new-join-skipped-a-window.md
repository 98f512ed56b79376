# B86, in part: a new join skipped a window despite `retain`

**Found by** an independent test of graphs.

**Cause.** A live inner task began at the present. A task that reads its results begins at the second of them, so it lost one result.

**Fix.** Under `retain`, inner tasks begin one result earlier for each level that the query may have. Letting the reader's window reach under its stream's floor would cost nothing, but every operator relies on that floor.

**Cost.** Those earlier inner results are computed, and never shown. Only one level is tested.

**Test.** `RetainedGraphsTest.aNewJoinSkipsNoWindow`, which also compares the first rows.
