# The scripts for writers and holds, with the fixes

A tester's scripts ran on three real nodes at `8791ad1d`, each on four cores, with 15 to 30% of the CPU stolen by the host. The figures for 0.4.0 are the tester's, from another machine. These are single runs, from before [two kinds of backlog were saved again](../decisions/how-far-a-program-has-got.md#the-first-version-lost-backlogs).

| case | 0.4.0 | with the fixes | control |
| --- | --- | --- | --- |
| [a large send](../bugs/notices-behind-a-large-send.md) | on-time readings refused | none | passed |
| [a dead node and a slow one](../bugs/notices-that-missed-the-good-node.md) | refused | none, in the two runs of four that set their case up | passed |
| [a starved writer](../bugs/a-starved-writer-gave-no-notice.md) | refused | none | passed |
| [a hold](../bugs/held-seconds-tripled-ingest.md): ns a reading before it, and in it | 1,130; 2,860 | 1,296; 1,576 | passed |
| [a quiet thread](../bugs/a-quiet-thread-held-results.md): the latest result | 21.6 s | 1.6 s | passed |
| [a full room](../bugs/a-full-room-passed-for-lag.md) | 10.8 s | 1.7 s | passed, after once failing to set up |
| [repeated stalls](../bugs/repeated-stalls-stopped-every-close.md) | 15 to 17 s | 3.0 s | passed |
| [one late batch](../bugs/a-hold-blamed-the-wrong-keys.md): the longest hold | 20 s or more | 19.3 s, so not fixed | |

The aim that stalls of 0.7 s make no result over 1.5 s late is not yet met.

Earlier, on a machine with ten times more work than cores, the quiet thread's script could not set its case up: results were 55 s late before the first stall, which was not traced. With a fifth of its plugs, verdicts took 1.2 s through the stalls and results 2.3 to 3 s, and the worst were 2.8 s and 5 s.

## At `014b0c05`

This has the rule that saves backlogs after a long stall. Seven scripts ran side by side on four cores each, with almost no CPU stolen.

| script | outcome |
| --- | --- |
| a large send; a starved writer | No reading was late. |
| a quiet thread; repeated stalls | The latest results took 1.7 and 3.0 s. The target is 1.5 s. |
| a full writer | Twice on four cores it could not keep up, and its verdicts came 6.6 and 7.9 s after the readings were due. Results were then 20 and 22 s late, which fits the restored rule. The script counts that as a failed set-up. On eight cores it passed, at 2.3 s, and so did its control on four. |
| a waiting source in its own thread, a pool, or a thread for each send | None of 360 readings was late in any of them, with either release's client. |
| 160 held seconds through a roll, going back, `finalize`, kills, a new column, an emptied disk and a split | All results were right, over 3.8 million readings. The first run reported every second as wrong: the script put a seventh of its rows on the next second's first millisecond. It passed once that was mended. |
