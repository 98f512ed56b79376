# A database's null was saved as text

**Found by** an independent test with real files: `\N` became a table's text 8,320 times in two of them.

**How it showed.** The load succeeded, with `\N` as a value where the database had none.

**Cause.** MySQL and PostgreSQL's text format write null so. In CSV it is two ordinary characters.

**Fix.** Unquoted, in a CSV field whose column may be null, it makes the row `invalid`, as text that could be read two ways. The message says to empty the field or to quote it. The file of refused rows keeps it unquoted, so it stays in doubt there. JSON has a null of its own, and is as before.

**Not chosen.** Taking it for null would be a guess, and a row of nulls deletes its key. A key cannot be null, so `\N` is still text there.

**Cost.** A sender that means the text must quote it, and must do so again in a file of refused rows. `--replay` loads nothing from a file that has one.

**Tests.** `TableTextTest.anExportsNullIsNotTakenForText`, `RefusedFileTest.soDoesAnExportsNullUntilItIsEmptiedOrQuoted`.
