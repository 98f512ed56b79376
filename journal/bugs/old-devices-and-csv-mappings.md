# Old devices were refused once a mapping named an appended column (B64)

**Found by** an independent test of files as people save them.

**How it showed.** Under `csv: [power, volts]`, `41.5` had "1 field, not 2".

**Cause.** Every named field was required.

**Fix.** With no header, a row may stop before the last fields if they fill appended columns. The search for the separator allows for that.

**Not chosen.** The same under a header: its writer knew the column, so a short row is damaged.

**Cost.** An old device's `41,5` is now two values, as a new one's is.

**Test.** `RowShapesTest.aSenderWithNoHeaderMayBeOlderThanAColumn`.
