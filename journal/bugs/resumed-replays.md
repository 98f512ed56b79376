# A resumed replay called saved rows `late`

**Found by** an independent test of the command line, which raised `ahead` between two runs, and then by reading what else the notes depended on.

**How it showed.** A `--replay` was interrupted and run again with another `ahead`, with other files, or on another machine. Rows that it had saved were reported as `late`, and written to `--refused`.

**Cause.** A stream forgets a reading after `remember`, so the command keeps notes. They were filed by each batch's digest, and a batch is cut by `ahead` and holds rows of every file. Another machine has no notes at all.

**Fix** (`b2e316c7`). A load notes a 63-bit digest of each row that counts or was a conflict, in order of time. A later load walks those files beside its own sorted rows, so it holds only the batches that span the present row.

It also notes through which times it drove the clock, and which rows it has sent with no answer. A row that is in no note and that the stream has forgotten is `late` only if loads on this machine had the clock throughout.
Otherwise nothing can say what became of it: a stream deletes readings that no window needs. Closed rows sort first, so the command can stop there, before it has saved a row or moved the clock. That matters, since a load with the wrong files would carry the clock past the right ones.
`--skip-old` goes on, and counts such rows apart.

| design | why not |
| --- | --- |
| Note each `ahead`, and cut old rows as they were cut | It was built first, and mended only that case. |
| A note for each file's part of a batch | A step of over 32,768 rows is cut where the mix of files says, so dense loads gain nothing. With a file for each device, there is a note of 55 bytes for almost every row. |
| A note for each file, of the time through which it was loaded | Correcting one line changes the file's digest, and all its rows become `late`. |
| Stop at every old row that is in no note | One corrected line in a growing export would block each later load, though its fate is known. |
| Keep the notes in the cluster | It would have to keep something of every reading for good. |

A digest for each row had been turned down for its size. But it is the only exact design, and is a fraction of the text that it stands for.

**Cost.** 8 bytes a row in the user's home: 80 MB for 10 million rows, and 11 GB for an hour of Voltline. Notes of version 1 are still read, but do not say who drove the clock, so an old row that they lack needs `--skip-old`.
So does one that lies before a clock which was set by hand. A row that was `over_rate` is `late` in a later run. The time was not measured.

**Tests.** In `LoadTest`, `aLoadResumesAfterItsStreamsAheadHasChanged`, `aLoadResumedWithFewerFilesCallsNoSavedRowLate` and `aLoadResumedOnAnotherMachineCallsNoSavedRowLate` failed before.
The last used to ask for duplicates, which nothing on that machine could know, and now asks for the refusal. Four more after it cover lost replies, corrected rows, dense seconds and old notes.

## What an independent test of the notes found

**After `lateness` was raised, a rerun called 100 of 120 saved rows `late`.** The command works out which seconds are closed from the present lateness, so it took those for open and did not look them up.
A row that the stream says it has forgotten is now looked up too. Looking up every row first would have been simpler, but a note that is wrong would then keep a row from being saved. `savedRowsAreNotLateAfterTheLatenessIsRaised` failed before.

**After a restore, rows that it had given up were called duplicates.** A manual clock never goes back otherwise, so a load that finds it behind a note cuts that note back to the closed seconds, and marks the rest as in doubt.
A load that was ended between noting a move and making it looks the same. That was thought to cost nothing, and [did](replay-cut-too-far.md). `rowsThatARestoreGaveUpAreNoDuplicates` failed before.

**Still open.** Nothing shows the restore if the clock is moved on by hand or from another machine first, or if no load moved it after the backup. Notes of version 1 are not cut.
The cluster's [eras](abandoned-history.md) would show it, but no client sees them, and a plain restart begins one too. `norAreTheyIfTheClockHasBeenMovedPastThem` is expected to fail.
