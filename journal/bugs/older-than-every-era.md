# A very old disk was taken for a later one

**Found by** an independent check of clients' records under faults. [Eras](abandoned-history.md) caused it.

**How it showed.** One node's directory was copied, the cluster was restarted 17 times, and all then started with that node on the copy. None served, and its status said that it might hold what the others lack. Emptying it cured that, and nothing was lost.

**Cause.** The map keeps 16 eras, and a directory that shared none was taken for one that had left the history. Such a one is set aside only once the others run without it, and they were waiting for its word.

**Fix** (029b62c7). A directory is older than all the listed eras if it has been in none of them, and its version is no later than the first one's start. (At first it [also compared their ids](eras-ordered-by-one-clock.md).) If its node has run on another since, it is set aside at once, and the node is refilled.
A control node does that on one peer's word, since there can be no controller until it has.

Letting it in as an old disk would have been simpler, but a backup of an abandoned history can be that old too. Keeping more eras would only have moved the limit.

**A directory of an earlier release** has no eras at all, and is doubted too if its node has since run on another. Its `identity` shows what it is; a missing `provenance` would not, as that is also what damage, or a crash at the first join, leaves.
It notes its generation before it asks anyone, or its own join at the upgrade would look like a run on another directory.
It is set aside only if the others are seen to run without it within 10 s, and is otherwise let in: nodes that boot once on the wrong path at an upgrade may hold a partition's only copies.
I first set it aside at once on a control node. An independent test pointed out that those hold partitions too, and `butNotUnlessTheOthersAreSeenToRunWithoutIt` failed.

**Tests.** `AbandonedHistoryTest.aDiskFromBeforeManyStartsOfTheClusterIsRefilled` and `aBackupThatAnEarlierReleaseWroteIsRefilledToo`. The latter used to delete `provenance` alone, which no release's directory looks like.

**Cost.** Such a node is refilled from nothing, and what is set aside takes disk until it is deleted. Two of them at once [wait](two-empty-one-stale.md).

**What is left.** A later backup of an earlier release still passes if the others are waiting for that node.
`UnnoticedRestoresTest.aBackupOfAnEarlierReleaseIsRefilledWhileTheOthersWaitForIt` is expected to fail.
I tried having the controller keep such a directory out, where it now lets it in after 10 s. The test still failed: a node that is kept out gives no word, so no copy becomes current and nothing shows that it can be set aside.
Setting it aside without that proof would pass, and is the [first fix's loss](abandoned-history.md#the-first-fix-which-was-undone). Earlier releases stored nothing that tells such a backup from a real disk whose node has once booted without it.
