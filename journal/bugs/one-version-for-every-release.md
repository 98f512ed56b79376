# Every release had one version

**Found by** an independent test that followed the upgrade's steps to the letter.

**How it showed.** The new archive had the running one's name, and unpacked over its jars. The link had nowhere to move, `--version` could not tell them apart, and going back needed the old archive. The running nodes were not harmed.

**Cause.** Both earlier releases, and this one, were `0.1.0-SNAPSHOT`.

**Fix.** This one is `0.2.0`, and the changelog's first section is named for it.

**Test.** The `release` stage of `.ci/run` checks that the archive's version is that heading. It cannot know whether a version has been released already, so a new heading is still the author's job.
