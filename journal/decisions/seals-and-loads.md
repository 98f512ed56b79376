# A replay is told what is closed

## The problem

`--replay` inferred the cluster's state from its clock. To close seconds under a long lateness it ran the clock ahead by that lateness, so a cut in the lateness made its next rows late, and on a started clock it dared not, and stalled ([more](../bugs/sparse-open-seconds.md)).
It took a clock behind its notes for a restore, so it missed a restore once the clock had moved on, and saw one in a lost call ([more](../bugs/resumed-replays.md)).

## The seal

`{"seal": T}` is kept with the manual clock, and each partition's leader logs it as a close. The load moves the clock to its first unsent row and seals what lies before. It no longer reads the lateness at all.

A seal also takes the clock to T. Every state is then one that a lateness of zero could give, so splits, changes of terms and going live needed no new rule. Whatever asked the timetable what is due asks for the later of that and the seal.
The one exception was found by a test: a partition derives its first clock from its origin and lateness, so a stream that was started by a seal waited for ever. The origin goes by the clock alone.

`close` became a seal too. It used to work out a time from the lateness on the asking node, which was the same race.

`ahead` has that kind of race as well: after a cut, rows were refused as `future` and the load moved on past them. It now stops before the next move, while their seconds are open.

With `--keep-open` the load used to move the clock after two million rows. Nothing can tell whether the next load continues these seconds or adds to them, and only one of the two mistakes can be undone. So it closes nothing, and `ahead` says how much stays open.

## Which notes to believe

| option | outcome |
| --- | --- |
| Notes carry a token of the controller's start | Not built. It tells apart whole runs of a cluster, and the list grows with each start. |
| The last loads' positions in the control state | Any restore takes them back. But a list of 16 would void the notes of a daily load after 16 days. |
| One position for each machine | Not built. Copied notes and two loads at once fork it, and going back means cutting files again. |
| **That list, and each load's notes name the loads that it found there** | A history that has a load has all that the load saw. Nothing is cut or deleted, and the state stays bounded. |

Believing only up to the recorded position does not cure the killed load: its last rows are saved and noted, but the call that would record them is lost. So the notes also hold the last position that the cluster *confirmed*. A cluster that is behind that has gone back.

**A wrong guess.** At first the whole file was believed otherwise. That misses a backup between two calls of a load that dies before the next, which I took for a rare coincidence.
An independent test showed it to be the ordinary disaster: backups are online, and the loader is lost with the cluster. It had 491,520 rows called duplicates, of which the cluster held 119,335.
The loader cannot tell that from a kill, but the cluster knows when it may have gone back. A restore, a start of all nodes and a removal that gives up history now mark its loads `interrupted`, and such a load is believed only up to its position.
After a plain restart of all nodes, a killed load's last rows are therefore unknown, if other files closed them first, and need `--skip-old`.

The same test could not resume a load after `surety restore`, since notes are filed by cluster id. A load's id is random, so the loads that the cluster names are now looked for in the neighbouring directories too.

**Cost.** Up to 2 kB in each update of the control state, for each stream that was replayed. Two or three more calls a load.

**Older notes.** Those of versions 1 and 2 are tied to no history. They were believed unless the clock was behind them, so after a restore a missing row could be called a duplicate. A review of this journal listed that. Nothing in them can show a restore, so they now only excuse a row: the stream is asked, and a row that it has forgotten is counted as skipped, with no need for `--skip-old`. Ignoring them would have stopped loads that resume across an upgrade. The tests are `LoadTest.notesOfVersion2CallNoMissingRowADuplicate` and `norDoThoseOfVersion1`, which used to expect duplicates.

## On real processes

Three nodes of 700 MB, six partitions, `lateness: 1d`, a started clock, 86,400 rows. The load was killed, and run again while a node was killed and the lateness cut to 5 s: 74,160 saved, 12,240 duplicates, none refused, and 24 exact results. A third run gave 86,400 duplicates.
Three loads with `--keep-open` left 50,400 seconds of 604,800 rows open, and all 84 results were exact after one `close`.

## Believing a killed load after a plain restart (J25)

A node can now [tell a copied directory](../../docs/backup.md#copied-directories) from its own. So an attempt (`24c7fd4a`) marked loads `interrupted` only on a copy, at a restore and at a removal. In the simulation, a restart of all nodes then left the load believed.

But a disk's snapshot passes for the original. With the stream of `LoadTest` going back unmarked, as it then would, 21 rows were called duplicates where it held 20. That trades a loud stop for a silent loss, so it was not kept. It was not run on real processes.

The two histories are a restart after the load's last rows, and a start on snapshots from between its last call and those rows. The notes, the control state and the seals are the same. Only the partitions differ, and they have forgotten those seconds by the time that the load asks.

| not built | why |
| --- | --- |
| Record the position after every batch | It narrows the gap, and a kill can still fall in it. |
| Keep the last rows in the notes, for the next load to send first | It would bring back rows that a restore was meant to undo. |
| Have the next load ask whether they are saved, before it moves the clock | This would tell the two apart. It needs a new request, which judges rows and saves none. |
