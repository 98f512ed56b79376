package io.surety.stages.shared;

import io.surety.control.ControlView;
import io.surety.dataflow.Hosting;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Links;
import java.util.Map;

/** What every operator on a node works with. */
public record NodeServices(
        Links links,
        ControlView control,
        FeedStore feeds,
        FanIn fanIn,
        PartitionHeap partitionHeap,
        Hosting hosting,
        Map<FeedId, LocalCounts> localCounts) {

    public BackgroundPace pace() {
        return hosting.scheduler().pace();
    }
}
