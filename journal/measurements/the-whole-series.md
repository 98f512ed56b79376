# Four million plugs through the whole series

## The question

Do 4 million plugs of `wild` keep 500 ms on six two-core nodes in three zones, through 24 events of every kind? [A shorter series](where-the-time-goes.md#four-million-plugs-through-events) had no zone away for ten minutes and no rolling upgrade, and did not see whether new tasks catch up.

The smallest cluster is those six, and one sender of eight cores. It is run twice.
