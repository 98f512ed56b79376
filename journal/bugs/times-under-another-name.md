# A table's file lost its times (B34)

**Found by** an independent test of files as people save them.

**How it showed.** With `valid_from` for `since`, a change due in an hour held at once.

**Cause.** Other columns are ignored, and rows with no time are stamped.

**Fix.** A row is not stamped beside an unknown field that looks like a date, or like an epoch time within five years. The refusal offers renaming it, or `--set since=now`.

**Not chosen.** Refusing beside any unknown column: exports with notes are common and right. A warning: the rows would be saved by then.

**Cost.** A file with an unrelated date, and no time, needs that option. Dates with month names are not recognised.

**Test.** `RowShapesTest.aTablesRowIsNotStampedBesideWhatMayBeItsTime`.
