# `--auto-sequence` dropped the rows of a one-line array

**Found by** an independent test of the clients.

**How it showed.** 30 pulses in a one-line JSON array gave 10 saved and 20 duplicate, with exit 0.

**Cause.** The sequence was the line, which the rows shared.

**Fix.** A row gets its line, or one more than the row before if that is higher. Files with one row a line keep their numbers.

**Not chosen.** The row's place on its line in the high bits: in a table, line 1's second row would then beat line 2.

**Cost.** A one-line array that 0.3.0 loaded with this option counts again, but for its first row, if its seconds are still open. The count still starts afresh in each file.

**Test.** `RowShapesTest.rowsOnOneLineGetSequencesOfTheirOwn`.
