# A row with a field too many was saved shifted (B33)

**Found by** an independent test of files as people save them.

**How it showed.** Under `ts,home,load,volts`, a row that ended in `41,5,` became 41 W and 5 V.

**Cause.** Empty fields past the header's were allowed, which is safe only if the last field cannot be empty. An ignored last column had the same fault.

**Fix.** There, such a row fits only if no row of the text is narrower. The text is read ahead once, at the first such row.

**Not chosen.** Refusing all: some exports end every row with a separator. Going by the first row: it may be the wrong one. A pipe has only the rows so far, and a lone row nothing to compare with. `41,5` under a header that ends in a comma still reads as 41, since it has the header's width.

**Cost.** One more reading of a text whose rows all end so.

**Test.** `RowShapesTest.anEmptyFieldTooManyIsAllowedOnlyIfAllRowsHaveIt`.
