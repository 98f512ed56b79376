package io.surety.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A server's way to put a question to those of all other nodes. The cluster does not read it. Any thread may call it. */
public interface OtherServers {
    /** A node's number among the members, from 0. While they change, two nodes may briefly take the same. */
    record Rank(int index, int members) {
        public static final Rank ALONE = new Rank(0, 1);
    }

    Rank rank();

    /** Fails within seconds unless every other member answers. */
    CompletableFuture<List<byte[]>> askAll(byte[] question);

    /** When this node last learnt that a member has left, whose answer is missing from then on. Or Long.MIN_VALUE. */
    long lastDepartureMs();

    /** This node's monotonic clock, by which to date the answers. */
    long nowMs();
}
