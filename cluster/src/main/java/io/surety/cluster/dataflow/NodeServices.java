package io.surety.cluster.dataflow;

import io.surety.cluster.control.ControlView;
import io.surety.cluster.feed.FeedStore;
import io.surety.cluster.load.BackgroundPace;
import io.surety.cluster.load.LoadMeter;
import io.surety.cluster.net.Links;

/** What every operator on a node works with. */
public record NodeServices(
        Links links,
        ControlView control,
        FeedStore feeds,
        FanIn fanIn,
        BackgroundPace pace,
        LoadMeter meter,
        PartitionHeap partitionHeap,
        OperatorHeap operatorHeap,
        Guards guards) {}
