# Suspected bugs under load that the simulation did not show

The simulation charges a fixed CPU time for each step of a partition or value range, whatever its size. So it shows the order of work, and no real capacity.

- **Readers of history delay live subscribers.** We tried 200 and 1,000 readers at one node, at 2 ms a step. With 1,000, live results came at most 161 ms after their close.
  The simulation charges nothing for loading and rendering rows at a gateway, which is where we suppose that the time goes.
- **Overload with a [combining tree](../decisions/combining-tree.md).** With a fan-in of 4, the two tests of `OverloadTest` that match that account now pass. We did not look for the reason.

Not tried: a cold start, 500 partitions, splits with long windows, and trickling senders.
