# Three commands that misled

An independent test of the text clients found these.

**A failed write exited with 0.** `surety results` took any error on standard output for a reader that had gone. `generate` did too, and the other commands never looked.
`Main` now checks once for all of them, and excuses only a pipe or socket. It asks for the file's type, since the exception's text depends on the locale.

**`--key plug,2` gave an exact result with no rows.** The manual says that the option means what it does over HTTP, but the comma was sent as part of one value. It now splits, and `%2C` is a comma.
`LoadingFilesTest.resultsTakeAKeyAsHttpDoesAndAFailedWriteIsAnError` was seen to fail for each of the two.

**A resumed `--replay` called saved rows `late`** after its own advice to raise `ahead` had been taken. Its notes are filed by each batch's digest, and batches were cut by `ahead`.
The notes now record each `ahead` with the clock from which it was used, in `steps.v1`, and earlier rows are cut as they were. Older notes lack that file, and are read as before.
`LoadTest.aLoadResumesAfterItsStreamsAheadHasChanged` failed before.

Cutting by the second, whatever `ahead` is, would have needed no history, but a sparse year would then take a note for each row.
On another machine, or with other files, the load cannot know what counted, and past `remember` neither can the stream. Those rows are `late`, with the detail that an earlier send may have counted. Only a note for every row could say more.
`LoadTest.aLoadResumedOnAnotherMachineCallsNoSavedRowLate` and `aLoadResumedWithFewerFilesCallsNoSavedRowLate` show the first two, and are expected to fail.
