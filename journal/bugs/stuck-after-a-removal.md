# B71, J12: the steps for two lost machines left a stream stuck

**Found by** the design review, and independent tests of recovery and of limits.

**How it showed.** With a survivor that lagged, the status said for good that a slide "is on no disk", though no reading was lost.

**Cause.** Slides under a safe mark were only ever copied. And a removal of control nodes moved floors back into deleted files.

**Fix.** A removal logs the slides that it waives. `LostSlides` asks all replicas what they have, and `Mending` lowers the safe mark, so that they compute the hole again. If a partition has lost closed seconds, it goes on under a `gap`. Floors of blocks never go back. A task whose input has expired begins afresh, where it used to be deleted.

Having every node exit at such a removal would have been simpler, but the manual promises that only for control nodes. My first try mended no counts: a range looked for its hole from its own position, and not from the mark. The new test then found results that lacked readings and had no `gap`, where the control log had gone back along with a partition. The removal now labels those from the marks of the newest state, even if the copy of that partition was in fact whole.

Still open from J12: results that only the lost control nodes had are decided again, and the map is not forced before it is acted on. Readings of seconds that were still open are named by the reply, but get no `gap`.

**Test.** `LaggingSurvivorTest`, on five choices of nodes, with a table, a join and a reader.
