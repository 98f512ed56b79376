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
On another machine, or with other files, the load cannot know what counted, and past `remember` neither can the stream. Those rows are `late`, with the detail that an earlier send may have counted. That is the verdict which the specification asks for, so it is less than one would like, but true.

On another machine no fix is possible: a stream deletes readings that no window needs, so nothing there says what was saved. For other files, three designs were worked through, and none was built:

| design | why not |
| --- | --- |
| A note for each file's part of a batch | A step of over 32,768 rows is cut where the mix of files says, so dense loads gain nothing. With a file for each device, there is a note of 55 bytes for almost every row. |
| A note for each file, of the time through which it was loaded | Correcting one line changes the file's digest, and all its rows become `late`. Today only that line's batch does. |
| A digest of each row | It is exact, but leaves 8 bytes a row in the user's home for good: 11 GB for an hour of Voltline. |

`LoadTest.aLoadResumedOnAnotherMachineCallsNoSavedRowLate` and `aLoadResumedWithFewerFilesCallsNoSavedRowLate` show the first two, and are expected to fail.
