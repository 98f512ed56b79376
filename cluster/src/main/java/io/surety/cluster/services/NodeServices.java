package io.surety.cluster.services;

import io.surety.control.ControlView;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.host.Guards;
import io.surety.dataflow.host.Hosting;
import io.surety.dataflow.host.OperatorHeap;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.mesh.ClusterClock;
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
        Guards guards) {
    public Hosting hosting() {
        return new Hosting(links, feeds, control, operatorHeap, guards);
    }

    /**
     * How long to wait at one replica for what is due so long after a slide's close. Among hundreds of nodes one is always
     * slow, so a second replica is asked as soon as the slide is overdue.
     */
    public long patienceMs(long streamId, long slide, long dueAfterMs) {
        long nowMs = links.clock().nowMs();
        return control.map().stream(streamId)
                .filter(stream -> stream.definition().wallClock() && nowMs != ClusterClock.UNKNOWN)
                .map(stream -> stream.timetable().closesAtMs(slide) + dueAfterMs - nowMs)
                .filter(untilDueMs -> untilDueMs > 0 && untilDueMs < FeedReader.PATIENCE_FOR_NEW_MS)
                .orElse(FeedReader.PATIENCE_FOR_NEW_MS);
    }
}
