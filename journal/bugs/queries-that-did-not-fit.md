# A query that lacked heap never ended, or ended nodes

**Found** by a tester of 0.4.0. Twenty distinct counts gave no line and no error, and put every status at 503. Sixty global medians over one second ran two nodes of 256 MB out of heap.

**Cause.** A query's task waited for room as a standing one does, and its shortage counted against `serving`. Beside the budget, each of the 180 rings kept its last answers after it had merged them (`ClosedInputs`), and two slides' inputs and output for the balancer (`RecentSlides`).

**Fix.** The controller ends a query at the first survey in which one of its steps lacks heap, and tells its node why when that next renews. No message changed. Such a shortage is in no status. Answers are charged while they wait and dropped once merged, and of a large slide only the costs are kept.

**Cost.** One small node ends a query that its larger peers might have answered. To wait for as many shortages as there are replicas would hang while one is down. A large slide's costs are now worked out at each merge, which reads only its sections' headers; I did not time that.

**Still uncharged.** The eight spans that a combiner keeps, in clusters that are large enough to have combiners.

**Tests.** `SmallHeapTest.aQueryThatOutgrowsTheHeapEndsWithAnErrorWhileEveryNodeServes`, `RecentSlidesTest`, and the tester's scripts on real nodes.
