# Three commands that misled

An independent test of the text clients found these.

**A failed write exited with 0.** `surety results` took any error on standard output for a reader that had gone. `generate` did too, and the other commands never looked.
`Main` now checks once for all of them, and excuses only a pipe or socket. It asks for the file's type, since the exception's text depends on the locale.

**`--key plug,2` gave an exact result with no rows.** The manual says that the option means what it does over HTTP, but the comma was sent as part of one value. It now splits, and `%2C` is a comma.
`LoadingFilesTest.resultsTakeAKeyAsHttpDoesAndAFailedWriteIsAnError` was seen to fail for each of the two.

**A resumed `--replay` called saved rows `late`** after its own advice to raise `ahead` had been taken. Its notes are filed by each batch's digest, and batches were cut by `ahead`.
[Notes by the row](resumed-replays.md) mended that, and two like it.
