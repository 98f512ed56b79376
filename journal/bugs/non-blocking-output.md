# A command lost output to a non-blocking pipe, and exited with 0

**How it showed.** `surety results` wrote 1,958 of 30,000 rows to a pipe with `O_NONBLOCK` whose reader began a second late.

**Cause.** `System.out` fails when such a pipe is full, and keeps only a flag. `Main` guessed that any failure on a pipe meant a reader like `head`. Every command shared that.

| option | verdict |
| --- | --- |
| Exit with 1 | Honest, but the reader did nothing wrong, and gets no rows. |
| Clear the flag | It belongs to the parent process too. |
| Write again after the exception | A stream does not say how much it wrote. |
| **Write through the descriptor's channel** | It returns the count, and 0 when the pipe is full. `Output` then waits a millisecond. |

Only a broken pipe is now excused. Java gives no error number, and the text is in the user's language, so `Output` breaks a pipe of its own and compares the two texts. Any other failure is printed with its cause.

**Elsewhere.** Standard error lost messages in the same way, and is written likewise. A node's log is left alone: it must never wait, and an interrupt closes a channel. No command writes a file through a class that hides errors.

**Tests.** `OutputTest`. `LoadingFilesTest` has a reader that leaves and a full disk, on real processes.
