# `results --until` in the past printed nothing

**Found by** an independent test of everyday use.

**Cause.** With no `--from` a subscription starts at the newest result, which was past `--until`. So it ended at once, with exit code 0.

**Fix.** The command says so, and names `--from`.

**Not chosen.** Starting at the oldest result then. A script whose `--until` has just passed would get the whole history.

**Test.** `ResultsCommandTest`, against a stand-in for a node. On real nodes the command ended in nine cases, with `--until` between window ends, before the first result, and with `--skip-empty`.
