# A restart put the next day in doubt

**Found by** a tester, with `ahead: 1d`.

**How it showed.** An 18 s restart gave a `stop` of 86,422 s. It did so even after `ahead` had been set back to 10 s.

**Cause.** The doubt reached as far as any reading could lie, under any terms that the stream had had.

**Fix, of the second part.** A stop can have lost only readings that were saved after the state that the disks have. So terms that had been replaced by then do not count. failures.md now says what `to` means.

**What is left.** While `ahead` is a day, so is the doubt, until `surety confirm`. Two histories leave the same disks. In one, the nodes stop and start. In the other they stop, are copied, run, save a reading for tomorrow, and go back to the copies with no `seal.broken`. A clean stop does not tell them apart, since copies are made after one. Nor does the newest saved reading, since the lost one may be the first that was sent early. Ending the doubt sooner would leave that loss with no label.

**Test.** `DoubtsTest.itDoesNotReachAsFarAsAnEarlierAheadDid`, which failed before.
