# One quiet thread turned stalls of 0.7 s into results 21 s late

**Found by** a tester. One thread fed a writer, and a second sent a row a second without ever waiting.

**Cause.** Once any thread had offered nothing for 0.4 s with a send unanswered, the writer claimed no progress for the rest of its spell. It could then never catch up, and on an uneven fleet stragglers renewed each second's notice for 20 s. A wait of nearly the lateness latched in the same way.

**Fix.** Both latches are gone. `Program` works out [how far behind the program may be](../decisions/how-far-a-program-has-got.md), and the writer claims the rest.

**Tests.** With the latch put back, `NoticesTest.aQuietThreadDoesNotProlongStalls` has results 19.7 s late, against its limit of 1.5 s. The backlogs that the latches saved have tests there too, which fail without the threads or without the waits. They replace three in `StreamWriterTest` that slept, and asserted that no progress was claimed.

On a machine with ten times more work than cores, the tester's script could not set its case up: results were 55 s late before the first stall, which was not traced. With a fifth of its plugs, verdicts took 1.2 s through the stalls and results 2.3 to 3 s; the worst were 2.8 s and 5 s. So results were about twice as late as verdicts, and the aim of 1.5 s is shown only in played time.

**Cost.** For a few seconds after a stall, results on an uneven fleet stay as late as it made them.
