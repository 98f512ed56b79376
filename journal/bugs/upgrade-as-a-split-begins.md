# An upgrade as a split began left every node at 503

**Found by** an independent test of the operator's tools, at first by chance.

**How it showed.** 657357e was stopped a second after `partitions` was raised. After the upgrade every node said that no disk had the children's logs, and told the operator to start on the directories that they were on. No restart helped.

**Cause.** A replica with no log may found its group only if its directory is older than the group, or [two empty disks could outvote a third](two-empty-one-stale.md). The earlier releases note no age, and such a directory was dated by its first join after the upgrade.
So it seemed newer than every group, including those that were in the map but had no entry yet. A stream that had just got its clock, and the group of kept messages, go by the same date.

**Fix.** A directory of an earlier release counts as older than every group. An empty one is still dated by its join, since it is of no release.

**Cost.** If two disks were emptied under the earlier release, and had been given their identities but no log when it was stopped, they are trusted as that release would have trusted them.
And two nodes on copies from before the upgrade, beside a third that is behind, are now taken for a restore, as two later copies always were. An independent test showed that, and passed eight upgrades from both releases.

**Test.** `UpgradeAsAGroupBeginsTest` failed without the fix, with the same reasons.
