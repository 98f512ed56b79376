package io.surety.dataflow.host;

import io.surety.dataflow.feed.FeedDirectory;
import io.surety.dataflow.feed.FeedStore;
import io.surety.mesh.Links;

/** What the hosts of one node share. */
public record Hosting(
        Links links,
        FeedStore feeds,
        FeedDirectory directory,
        OperatorHeap heap,
        Guards guards,
        Lacks lacks,
        CrossCheck crossCheck) {}
