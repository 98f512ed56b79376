package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/** The line makers that some subscribers to one task may share, since they want the same lines. Used on their loop. */
final class LineMakers {
    private final NodeServices services;
    private final Loop loop;
    private final List<LineMaker> makers = new ArrayList<>();

    LineMakers(NodeServices services, Loop loop) {
        this.services = services;
        this.loop = loop;
    }

    Loop loop() {
        return loop;
    }

    /** Joins the oldest maker that suits, so that subscribers who reach the same slide end up at one. */
    LineMaker join(Runnable subscriber, TaskEntry task, ResultQuery query, long previous, long windowEnd) {
        LineMaker chosen = makers.stream()
                .filter(maker -> maker.suits(previous, windowEnd)
                        || (maker.isResuming(previous) && maker.readers().contains(subscriber)))
                .findFirst()
                .orElseGet(() -> new LineMaker(services, loop, task, query));
        if (!chosen.readers().contains(subscriber)) {
            leave(subscriber);
            if (chosen.readers().isEmpty()) {
                makers.add(chosen);
            }
            chosen.readers().add(subscriber);
        }
        return chosen;
    }

    void leave(Runnable subscriber) {
        makers.forEach(maker -> maker.readers().remove(subscriber));
        makers.removeIf(maker -> maker.readers().isEmpty());
    }
}
