# A gap in contracts that is still open

An independent test of contracts found it. It costs results, and gives no wrong one. It was reproduced in the simulation and read, and no fix has been tried.

**A later task cannot use history if it shares its counts.** With a 10 s `MEDIAN(load)` running, a new 300 s one started at second 831 of a stream that held all 600 of its seconds. `MEDIAN(load + 1)` started at the first. A measure has one set of counts, whose floor follows the windows that use it, and a floor only rises. The blocks could give the counts again, but `Starts` would have to make a second set for the measure, or replace the set under the running tasks, which would make them late. A second set looks right: `StreamEntry.countsOf` would then go by task, and the two could be joined once both are whole. `LaterTaskTest`.
