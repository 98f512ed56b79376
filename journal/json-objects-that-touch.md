# Indented JSON objects after `}{` got no verdict

**Found by** an independent test of the clients.

**How it showed.** Of 600 such rows one was refused, and 599 were in no count.

**Cause.** A token after an object refused it, and the reader then skipped to a line that opened a value at no deeper indent. None did. A cut line before lines with a leading space was the same.

**Fix.** An object may follow an indented one at once, and `}{` ends the skipping. A whole object on the line after a cut one starts a row at any indent.

**Not chosen.** Reading `{..}{..}` on one line too: that refusal tells of dropped line ends, and keeps the whole line.

**Cost.** An object whose first line ends at a colon, with a whole nested object on the next, is now refused.

**Test.** `RowShapesTest.indentedObjectsMayTouch` and `aCutLineHidesNoneThatAreIndentedFurther`.
