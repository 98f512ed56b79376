# B26: CSV results dropped the gap

**Found by** an independent test of everyday use.

**How it showed.** A partial bill read as `exact,0,1`.

**Cause.** The printer listed three fields of the label.

**Fix.** A last column, `gap`. It is always there, since the header is written before later results are known.

**Test.** `ResultPrinterTest.csvShowsAGap`.
