# Two seeds that failed, and are open

**Found by** the simulation's 2,000 seeds at `b21e91e3`. Replay them at that commit. Later changes gave every seed another course, so a pass since then says nothing about these two. Neither has a directed test yet.

## Seed 163: a node halted for no need

Of five control nodes, one was lost for good and two had hung disks. The operator's removal therefore went ahead with no controller. One of the hung nodes never heard that it was planned. When the new map came, that node had read results up to slide 59, and the resumption said that they had ended at 54. It halted, as a node must that has read decisions which were given up.

Whether any really were is not shown. `CarriedMap.lastDecided` seems to name a bound from the map, where the surviving log may go further. Left to try: log what that log has decided. The halt itself loses nothing.

## Seed 1384: a short second refused a reading

`ShortSecondsAreHeld` found a reading `late` for slide 23, about 5 s after its end, where `outage.lateness` was 8 s. In the two seconds before, `max_rate` had been lowered, and all three nodes had restarted, one with a damaged disk. It is not traced, and may come from the latest changes to holds or terms.
