# A subscriber to changes waited for ever beside one that skipped

**Found by** seed 1449 of the simulation, at `98e4292e`. Two commits later that seed took another course and passed, with the bug still there. From reading, `657357e` has it too.

**How it showed.** A `rows=changes` subscriber got one line and no more. Its node asked for one slide 400,000 times in 45 s, and called itself healthy.

**Cause.** Another subscriber had `empty=skip`, so their shared view had published an empty result and gone on past the empty ones after it. It could still hand out that result, but not the next.
The first subscriber got it, and had to leave. To give changes, its next view must first publish the result that it was last sent, and the one that it had left suited that best. So it joined it again, without end.

**Wrong guess.** A damaged slide in the same run's log had nothing to do with it. My first tests passed: a reader from an earlier slide opens a second view, which then takes the stuck one too.

**Fix.** A view serves a reader only if it can make both the result that it builds on and the one after. Placing, merging and handing out all ask that.

**Test.** `SharedViewTest.changesGoOnFromAResultAfterWhichAnotherSubscriberSkipped` failed before. The seed passes at `98e4292e` with this fix alone.

**Cost.** None. Such a reader opens a view of its own, as it would have one slide later.
