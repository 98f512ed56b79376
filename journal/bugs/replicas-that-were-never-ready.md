# Three waits for something that could not come

Independent tests of the core and of the operator's tools found these. None gave a wrong answer. Each was a test of readiness that compared the wrong two things.

**A node that restarted during a hold said 503 until the hold ended.** Its rows counted as loaded once they reached the decided globals. A task that may withhold rows goes on through a hold, so the globals ran ahead of a partition that could not close. With all three nodes restarted, a load balancer would have shut out the backlog that ends the hold. Rows that have reached their partition's last closed slide now count as loaded, once the partition itself has caught up. `OutageTest.aNodeThatRestartsInAHoldServesThoughResultsHaveGoneOnWithoutItsRows`.

**A second split waited for the next result of an hourly or daily task.** A child's rows begin just before the task's next result. When the parents had retired, the rows' safe mark rose to that slide, in the future, and the next split waited for blocks to reach it. The split now takes the last result at or before the mark, which gives its children the same first rows. `SecondSplitTest`.

**"Add nodes" did nothing for a task that was stopped for heap.** The shortage made its replicas unready, and only ready ones move. A replica's data is whole whether or not its operators run, so a shortage now counts in the status and not against a move. My first thought was to ignore it for every replica, but the balancer could then move a running task, one replica at a time, onto nodes that cannot run it. So it still counts at the node that a replica is moving to. `SmallHeapTest.aStoppedTaskStartsAgainWhenNodesAreAdded`.

Each test failed before its fix. **Cost.** None.
