# Changing a price as the example advised repriced the days before

**Found** by a tester of 0.4.0: a bill of 264.48 euros for 194.88, labelled `exact`.

**Cause.** `examples/bills.yaml` said to raise `revision` for a new price. A revision answers the whole of its first window, so the running month got the new price from its first day.

**Fix.** Only the advice, which now points to a table of prices. The example itself still has its prices in the query, and there is no test.
