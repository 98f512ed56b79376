# `empty=skip` left out results that had rows

**Found by** an independent test of contracts and results.

**How it showed.** An alert listed the plugs that had been silent for 5 s: `HAVING MAX(ts) < window_end - INTERVAL '5' SECOND`. The fleet fell silent, and its seconds
closed together. A subscriber with `empty=skip` missed alerts that a plain subscriber got, with no error. A backfill shows the same.

**Cause.** After an empty result, a skipping subscriber jumps to the next slide at which some feed has an item, which is what makes idle years cheap. That assumes that
the same input gives the same rows. It does not, if a condition that is judged after the partitions' rows are merged uses `window_end`. A live subscriber seldom saw it,
since it can only jump over slides that are already decided. The gather that runs before a decision has the same jump, and had the right guard: only with no input at all.

**Fix** (`ecd84985`). The rule is now in one place, `TaskRows.nextPossibleChange`, and both use it. With any input, the next result is made.

**Test.** `SkippedResultsTest.rowsThatComeOfTimeAloneAreNotSkipped`. Only its grouping by `plug` failed before. With `home`, the first key column, each partition judges
the condition itself, so its feed has an item at the slide where the rows appear.

**Cost.** A skipping subscriber makes every result of a window that holds readings, as other subscribers do. Empty windows are still jumped over.

**Not chosen.** Jumping whenever the plan does not mention `window_end`. It would save at most one window's results after each reading, for a second rule to keep right.
