# Tasks never yielded after a rolling backup was restored

**Found by** an independent test of the operator's tools.

**How it showed.** Five nodes were stopped and copied in turn, and later all restored. Readings were saved, but global tasks never yielded again, and four nodes said "copying from a peer" for ever.

**Cause.** The newest copy of the control group called slides safe that the older copies of some counts and rows did not have. Safe slides are only ever copied.

**This is open. The fix below was built in bb279928, and undone.**

**The attempt.** A node reports a hole that it started with. When every host of a feed reports the same one, the controller deletes the stream's tasks and adds them again, and lists that among its decisions.

Computing the hole from the blocks was the obvious fix, and would be wrong. A partition whose three copies are all old has lost readings that other ranges' counts, and decided results, still include.
Lowering the marks would need every node, even one that is down, to cut its feeds. New ids make all of them unused at once.

**Why it was undone.** Nodes that boot once [without their volumes](abandoned-history.md) report the same holes. The controller then deleted the tasks with their retained results, and went on with a partition's readings missing, where the release says 503 until the disks are back. Only the operator knows whether the data is gone, so the docs now tell the operator to add the tasks again.

**Test.** `RestoreTest.tasksGoOnWhereCopiesOfDifferentAgesLeaveAHole` is expected to fail.

**What is left.** If a partition has lost readings but no feed has a hole, nothing is noticed. Every node then gives the same results, but global values may count readings that the rows do not, for one window's length. This comes from reading the code.
