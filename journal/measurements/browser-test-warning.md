# A browser test that failed one run in six

CI found it, and refused [the redesign](the-redesign.md) for it. The test killed two nodes, waited for `WARN.*not caught up` in a third's log, and asserted that such a line followed an earlier event.

A node also logs that warning while a new stream elects its leaders. The wait then ended at once, and the assertion raced the real warning.

My first fix waited for a warning after the kills. That leaves a race, since a node warns only when it stops serving: one that has not been seen to serve again in between never warns twice.
So the test now waits for that first. Its assertion is unchanged.
