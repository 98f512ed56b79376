# Indented JSON objects after `}{` got no verdict

**Found by** an independent test of the clients.

**How it showed.** Of 600 such rows one was refused, and 599 were in no count.

**Cause.** A token after an object refused it, and the reader then skipped to a line that opened a value at no deeper indent. None did. A cut line before lines with a leading space was the same.

**Fix.** An object may follow an indented one at once, and `}{` ends the skipping. A whole object on the line after a cut one starts a row at any indent.

**Not chosen.** Reading `{..}{..}` on one line too: that refusal tells of dropped line ends, and keeps the whole line.

**Undone in part.** At first a line that ended at a colon counted as cut too. An independent test of the fix showed that valid JSON was then refused, and its nested object saved in its place. That was worse, so a line that is cut just after a colon still hides further-indented ones (`norDoesOneThatWasCutAfterAColon`, marked).

**Test.** `RowShapesTest.indentedObjectsMayTouch` and `aCutLineHidesNoneThatAreIndentedFurther`.
