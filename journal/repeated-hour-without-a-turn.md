# The repeated hour, where no time turns back

**Found by** an independent test of the operator's tools.

With `--repeated-hour`, three kinds of file had readings saved an hour early, and the command exited with 0.

| file | cause | fix |
| --- | --- | --- |
| An hourly logger that drifts forwards, so that 02:00:09 follows 02:00:08; or a meter that reports every two hours | Only a step of zero or less was a turn. | A row is also in the other hour if that makes its step the key's usual gap, to within a minute. |
| An export in two files, cut in the second hour | Each file began with no trails. | `TextSeries` carries them from one file of a command to the next. |
| A file that begins in the second hour | Nothing had turned, so it was the first. | That shows only when the key runs on into 03:00 with no hour missing. That row could be read two ways, so `--replay` loads nothing. |

**Cost.** A regular hourly meter's extra reading, within a minute after the first 02:00, now goes to the second hour. Without `--replay`, the rows before the doubtful one have been sent already.
A key that has earlier rows and only one of the two hours still gets the first, as does a key with a single row there.

**Tests.** In `MisreadTextTest`, three new rows of `anEqualTimeStartsTheOtherHourOnlyIfItIsNoRepeat`, `theRepeatedHourGoesOnFromOneFileToTheNext` and `aKeyThatBeginsInTheRepeatedHourAndRunsStraightOutOfItCouldBeReadTwoWays` failed before.
