package io.surety.cluster.services;

import io.surety.control.view.ControlView;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.host.CrossCheck;
import io.surety.dataflow.host.Guards;
import io.surety.dataflow.host.Hosting;
import io.surety.dataflow.host.Lacks;
import io.surety.dataflow.host.OperatorHeap;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.mesh.Links;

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
        Guards guards,
        Lacks lacks,
        CrossCheck crossCheck) {
    public Hosting hosting() {
        return new Hosting(links, feeds, control, operatorHeap, guards, lacks, crossCheck);
    }
}
