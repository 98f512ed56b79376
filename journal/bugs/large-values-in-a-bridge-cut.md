# A large value could not be read in a bridge cut

**Found by** a reading of the fix for [bridge cuts](bridge-cut-stalls.md), and reproduced on simulated nodes.

**How it showed.** A value of over 4 MiB is read in pieces. The first came through another node, and the rest failed for as long as the cut lasted.

**Cause.** `Copying` asked for the rest by a plain call to the node that had answered, which it could not reach. An estimate's search for a rank did the same.

**Fix.** `Rpc.followUp` goes through another node if the one that answered is out of reach. Both use it.

**Cost.** If that node has really died, up to three small calls are made in vain.

**Test.** `CopyingTest` failed before. `BridgeTest.estimatesStillComeBeforeTheCloseWhenTheRootIsCutFromAllOwnersOfTheMedian` fails with the estimate's call made plain again.
Two earlier versions of it passed either way: with five nodes some owner is always in reach and answers first, and only the range that holds the rank is asked twice.
