# A join has no `gap` over its table's lost seconds

**Found by** an independent test of the operator's tools. Two of a table's replicas were lost, and the third lagged. A join's next window mixed rows from before and after a lost change, as `exact` and with no gap.

**Cause, by reading.** `ControlState.knownClosed` looks at the vertices beside a stream, and never at those that read it as a table. So mending never labels a table.

No fix was tried, for want of time. The safe marks of the joins that read it should count. A lost change also outlives its second, so a gap over those seconds alone may be too short.

Both were fixed later: [the seconds](gap-from-lost-logs.md), and [the change](table-in-doubt.md).
