# The repeated hour, where no time turns back

**Found by** an independent test of the operator's tools.

With `--repeated-hour`, three kinds of file had readings saved an hour early, and the command exited with 0.

| file | cause | fix |
| --- | --- | --- |
| An hourly logger that drifts forwards, so that 02:00:09 follows 02:00:08; or a meter that reports every two hours | Only a step of zero or less was a turn. | A row is also in the other hour if that makes its step the key's usual gap, to within 15 s. |
| An export in two files, cut in the second hour | Each file began with no trails. | `TextSeries` carries them from one file of a command to the next. |
| A file that begins in the second hour | Nothing had turned, so it was the first. | That shows only when the key runs on into 03:00 with no hour missing. That row could be read two ways, so `--replay` loads nothing. |

**Two faults of that fix**, which the next independent test found within minutes. Files that overlap in the first hour stepped back at the second file's first row, which was taken for the turn. A trail now crosses into a file only if that row is later.
I first also let it cross by the key's usual gap, and a third test doubled two half-hourly rows that way. A step back between files now starts a new trail, which is in doubt if it never turns.
A fourth test doubled a two-hourly row, since the step back into an overlap before that hour had counted as one of the key's gaps. It no longer does.
And I had allowed a minute of drift, so an hourly key's extra row after 30 s turned it. Any wrong turn is followed by the true one, so a key that turns twice now could be read two ways. That also catches two rows out of order, which had always turned a key in silence.

**Cost.** An hourly meter's extra reading within 15 s of its first 02:00 stops a replay.

**Still open.** Without `--replay`, the rows before the doubtful one have been sent already. To hold them back would make a pipe's rows late. `noRowOfAnHourThatIsInDoubtIsTaken` is expected to fail.
So is `anHourlyKeyWithJitterPassesTheTurn`: a wider allowance is what misplaced the extra row.
A key that has earlier rows and only one of the two hours still gets the first, as does a key with a single row there.

**Tests.** In `MisreadTextTest`, four rows of `anEqualTimeStartsTheOtherHourOnlyIfItIsNoRepeat`, `theRepeatedHourGoesOnIntoTheNextFileUnlessTheyOverlap` and `aKeyThatLeavesTheRepeatedHourUnturnedOrTurnsTwiceCouldBeReadTwoWays` failed before one fix or the other.
