# A stray quote held up a pipe

An independent test of the text clients piped ten rows a second into `surety ingest`. One had an opening quote, and the next 118 were `late`.

The parser waited for the closing quote until 1 MiB had come. In a file that costs nothing, and in a pipe it costs the rows' lateness.

The reader now gives the quote up when it would have to wait, and every whole line since has enough fields to be a row. So the stray row waits for the next one, and that for nothing.
Forbidding line ends in a pipe's quotes would have been simpler, but `cat file | surety ingest` must read what the file gives. A timer would have needed a second thread, and still made rows late under a short `lateness`.

The first form of the fix applied to every reader. An independent test of it had a valid note of several lines refused over HTTP, because the body paused inside it. Only a pipe that is loaded without `--replay` gives a quote up now.

**Cost.** A slow writer's quoted field whose lines all look like rows is refused. A closed one nearly always was already. **Test.** `MisreadTextTest.aStrayQuoteInAPipeHoldsBackNoRow` failed before.
