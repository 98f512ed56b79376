# A load acts on what it knows

**Problem.** `surety ingest` guessed four things, and each guess saved wrong data in silence.

| guess | how it showed |
| --- | --- |
| Whether an unread field is a table's time, by its spelling | An export with `updated` in milliseconds was dated now, and undid later changes. |
| That a gzipped pipe is sound if it outlasts some patience | One flipped bit saved a wrong value. |
| That a pipe with no pause is a file | Its rows lost to changes made up to half the lateness earlier. |
| That a pipe's later numbers agree with its first | `0.5`, `1.500`, `0,5` saved 1.5, where the same file refuses it. |

## No stamp beside an unread field

More spellings would leave the next one: a spreadsheet's `46402.375` is a price too. Now any field that names no column makes a row with no time `invalid`, even an empty one, until `--set since=now`. That costs an export with a remarks column one option.

## Each gzip member waits for its checksum

`LiveGzip` holds a member's text, 1 MiB in memory and the rest in a file with no name. This replaces [reading ahead](../bugs/gzip-is-checked-first.md) and [inflating a byte at a time](../bugs/live-gzip-held-its-rows.md).

A thread reads the pipe, since a blocked read cannot time out, and `available()` cannot tell a pause from the end. It runs 16 members ahead, so that small members can share a batch. The wait counts from a member's first text: Java's writer sends its header at once.

An overdue member ends the load only for a stream with a wall clock. A table's slow download is sound and may have no times, and a manual clock waits, so those get a warning.

**Check.** `DamagedPipeTest` flips, pauses and cuts 300 pipes.

## A pipe's row is dated as it is sent

The parser leaves such a row undated, and `TableStamp` dates it just before its first attempt. This replaces [the pauses](../bugs/slow-pipes-into-tables.md). A key that has had the clock's time gets a millisecond more. Alone, that would take a key with 12,000 changes past `ahead`. So 1,000 rows are dated at a time, and the next wait for the clock to pass them. On three nodes, those 12,000 took 13.6 s, and 300,000 changes of 1,000 keys 2.6 s, each in one run.

A manual clock is asked for each batch. With a node paused, the pipe waited once, for about 15 s, and its rows were then saved.

## A killed replay's last rows

After all nodes restart, their disks may lack what a killed replay saved since its last call of the clock. Its notes held only digests, so nothing could be asked.

Recording the position before each move would only shift that window. Asking after a seal would change nothing in the stream, but works only within `remember`. So `LastRows` keeps those rows whole, and the next replay sends them again before it moves the clock. They had been acknowledged. A restored cluster has another directory of notes, so it gets none back.

Rows that had no verdict at the kill are not sent again, since the user may have killed a wrong load. If other files then close their seconds, they need `--skip-old`, restart or not. On three nodes, 786,432 rows of such a load were known, and 213,768 were skipped.

## A separator inside an older sender's text

With `--columns id,load,volts`, the row `a|1|2,5` was saved as plug `a` with 1 W at 2.5 V, though it may be plug `a|1|2` with 5 W. The separator that gave most fields had won. Now one is ruled out if it leaves another inside a number or a time, and two that remain are an error.

## Limits

| one history | its twin | what happens |
| --- | --- | --- |
| A pipe gives `0.5` and `1.500`, and goes on so. | It goes on with `0,5`. | It stops at the contradiction, and names the lines that were sent. |
| A meter in good order writes 02:01, then 02:00. | Two rows of the repeated hour are swapped. | Both are refused by default. `--repeated-hour` is believed. |
| A sparse key's row is of the first repeated hour. | It is of the second. | It is refused until `--doubtful-hour`. |
| The user will correct a replay's invalid row. | The user wants results now. | The clock goes on, with exit 3. The corrected row is `late`. |
| A pipe's last line has no line end. | Its writer died within that line, or between two gzip members that share it. | The line is read. |
