# B20: a restored reader had rows of a result that was decided again

**Found by** an independent test of backups.

**How it showed.** For one window a task had 20 rows and its copy 15, both exact and complete.

**Cause.** The control group was captured first. A derived partition then logged a withheld result that the snapshot lacked, and the restored cluster decided that result again, whole.

**Fix.** Derived streams are captured before the control group. They may now be behind the marks, so they are no longer held to the slides that their tasks have counted: they derive those again. A check and a retry was the other choice, but a busy cluster would never pass it. Backups that 0.3.0 took keep the fault.

**Test.** `RestoredGraphTest.aReaderHasTheRowsThatItsInputEndsUpWith` checks the outcome, but passes with the old order too, so it does not yet meet the race. The case on real nodes passed once.

Three later tries did not meet it either: readings that come late, so that a result changes when it is decided again; 80 ms between nodes; and 1.2 s between the operator's steps, which was a wrong guess, since one step takes all the snapshots.

`soItHasIfRowsAreWithheldInTheMiddleOfTheBackup` does. It pauses the node that takes the snapshots once that has asked for the control group's. With the old order the copy has 18 of 24 rows. The same pause with an approximate median showed nothing, even at 2.8 s: a reader takes an early answer only when its slide closes, while a withheld result is decided after that.
