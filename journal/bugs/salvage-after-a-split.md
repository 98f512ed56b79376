# B95: salvage refused copies from after a split

**Found by** an independent test of backups.

**How it showed.** Under `lateness: 1h` it said for an hour that the stream "was split or changed".

**Cause.** A parent with open seconds, and children that had yet to import them, were taken for a mismatch.

**Fix.** Only their tenures must agree with the map. A child that is behind is refused only if its parent no longer has what it needs.

**Test.** `SalvageTest.soIsASplitWhoseParentStillHasOpenSeconds`.
