# Indented JSON objects after `}{` got no verdict

**Found by** an independent test of the clients.

**How it showed.** Of 600 such rows one was refused, and 599 were in no count.

**Cause.** A token after an object refused it, and the reader then skipped to a line that opened a value at no deeper indent. None did. A cut line before lines with a leading space was the same.

**Fix.** An object may follow an indented one at once, and `}{` ends the skipping. A whole object on the line after a cut one starts a row at any indent.

**Not chosen.** Reading `{..}{..}` on one line too: that refusal tells of dropped line ends, and keeps the whole line.

**Undone in part.** At first a line that ended at a colon counted as cut too. An independent test of the fix showed that valid JSON was then refused, and its nested object saved in its place. That was worse, and was taken out.

**The next line decides.** Two whole objects under each other, with no comma between, are in no valid JSON. So if the line after the supposed value is such an object, at the same indent, the first line was cut, and the supposed value is read again as a row. Valid JSON never takes that path. If only one object follows, it is refused with the cut line, and shown in its text (`norDoesOneThatWasCutAfterAName`, `aNestedObjectIsNoRowThoughTheTextIsCutAfterIt`).

**Test.** `RowShapesTest.indentedObjectsMayTouch` and `aCutLineHidesNoneThatAreIndentedFurther`.

**Blank lines.** An independent test put blank lines between the indented rows, and the whole text again got one refusal, as in 0.3.0. `settle` and `followsCutLine` each looked at the very next line. Both now pass over blank ones. Only their number is kept when a line is read again, so line numbers stay right and no memory grows with them. `norOneAboveRowsWithBlankLinesBetween` failed before, and `norDoManyWithBlankLinesAfterEachLine` adds other line ends, and valid JSON that is spaced so.
