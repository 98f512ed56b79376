# Leaders resigned in turn around one overloaded voter

**Found by** [the runs with 40 million plugs](../decisions/scattered-replicas.md). After two losses a partition needed all three voters that were left, and stopped for minutes when one was overloaded.

**Cause.** A leader resigned once it had heard no majority for 180 ms. Its successor needed the same voter, for a pre-vote, a forced vote and a first entry, and had 500 ms for the last. A commit needs only one answer. So a voter that had time for every entry had none for an election, and each resignation also failed all that was proposed.

**Fix.** A leader waits up to 2 s for a voter without which those that have answered in the last 2 s are no quorum. One that is cut off from a whole group finds no single voter needed, and resigns as soon as before.

`NeededVoterTest` kills two of five voters and starves a third, for 30 s with a command every 10 ms:

| the voter stalls, and runs (ms) | acknowledged before | elections | longest gap (ms) | acknowledged now | elections | longest gap (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 300, 2 | 108 | 42 | 23,260 | 2,990 | 0 | 605 |
| 300, 10 | 2,487 | 49 | 616 | 3,007 | 0 | 306 |
| 600, 5 | 0 | 50 | 30,261 | 2,965 | 0 | 606 |
| 600, 100 | 2,026 | 63 | 2,789 | 3,010 | 0 | 606 |
| 1,200, 20 | 172 | 26 | 13,789 | 3,050 | 0 | 1,206 |

**What lost, on paper.** Patience only after a first resignation would have let each voter resign once. It would also have slowed the failover from a node that is cut off twice in a row.

**Cost.** A leader that can send but not hear keeps its followers for up to 2 s, if the group had no voter to spare, or if none had yet answered it. Results still wait for the slow voter, and the large run was not repeated.

## Leaders that changed every second on 500 nodes

This is from reading, and was not reproduced. Around a close, `LeaderWatch` replaces a leader that is later than usual, and tunes "usual" so that a node overruns it about once in 40 s. On 500 nodes that is 12 overruns a second, and the watch covers 15 to 40% of each second. That gives two to five changes a second, where [two or three were seen](../decisions/the-last-large-runs.md). So it is probably the price of the quick failover, and was left.
