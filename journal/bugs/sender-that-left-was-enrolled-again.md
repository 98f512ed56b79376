# A sender that had left was enrolled again

**Found by** a tester. A node stalled for 0.7 s, and acted on a declaration after `Progress.leave()` had returned. All results stopped.

**Cause.** The client gives a call up after 0.5 s, and any declaration enrolled an unknown id.

**Fix.** A declaration may carry a stamp, and then enrols only if that is the present one. The stamp is the controller's term and its count of dismissals of that id, so nothing is stored. A sender that is alive gets the new stamp in the reply, and asks again. Naming the enrolment's number would have left the enrolling call itself open to the same delay, since it has no number yet.

The controller's call is new, so it waits for level 2. Until then, and for callers with no stamp, nothing changes.

**Cost.** To enrol takes two calls.

**Tests.** `DeclaredProgressTest.aStampedDeclarationThatComesAfterItsSenderLeftEnrolsNobody`, and `ProgressTest.itIsEnrolledOnlyOnceItHasGivenTheNodesStamp`.
