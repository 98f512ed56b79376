package io.surety.client;

import io.surety.protocol.SuretyException;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Merges the lines of any number of connections. Each starts at or before the next result and has no gaps, and every
 * node gives the same content, so the first line that is new is the right one.
 */
final class ResultSequence {
    private static final int MAX_UNREAD = 4;

    private final ResultQuery query;
    private final ArrayDeque<URI> freeNodes;
    private final ArrayDeque<Results.Line> unread = new ArrayDeque<>();
    private @Nullable Long next;
    private @Nullable Long last;
    private long count;
    private long servedNs = System.nanoTime();
    private boolean ended;
    private @Nullable SuretyException failure;

    ResultSequence(ResultQuery query, @Nullable Long from, List<URI> nodes) {
        this.query = query;
        this.next = from;
        this.freeNodes = new ArrayDeque<>();
        int stride = strideThrough(nodes.size());
        for (int turn = 0; turn < nodes.size(); turn++) {
            freeNodes.add(nodes.get(turn * stride % nodes.size()));
        }
    }

    /** Neighbours in a list tend to fail together or in turn, so it is walked in long steps that miss no node. */
    private static int strideThrough(int size) {
        int stride = Math.max(1, size * 2 / 5);
        while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE)) {
            stride--;
        }
        return stride;
    }

    /** Gives back a node and takes the one that has been unused for longest. */
    synchronized URI swapNode(@Nullable URI used) {
        if (used != null) {
            freeNodes.add(used);
        }
        return freeNodes.remove();
    }

    /** The window_end to resume from; null until the first result, if none was asked for. */
    synchronized @Nullable Long next() {
        return next;
    }

    /** The window_end of the last line that was taken in; null before the first. */
    synchronized @Nullable Long last() {
        return last;
    }

    /** Two connections that each start at their node's newest result could leave a gap, so a spare waits for the first. */
    synchronized void awaitStart() throws InterruptedException {
        while (next == null && !ended) {
            wait();
        }
    }

    synchronized void offer(Results.Line line) throws InterruptedException {
        while (!ended && wants(line.windowEnd()) && unread.size() >= MAX_UNREAD) {
            wait();
        }
        if (!ended && wants(line.windowEnd())) {
            unread.add(line);
            last = line.windowEnd();
            next = last + query.step();
            ended = ++count == query.limit() || next > query.until();
            notifyAll();
        }
    }

    synchronized Optional<Results.Line> take() throws InterruptedException {
        while (unread.isEmpty() && !ended) {
            wait();
        }
        if (unread.isEmpty() && failure != null) {
            throw failure;
        }
        notifyAll();
        return Optional.ofNullable(unread.poll());
    }

    synchronized void noteServed() {
        servedNs = System.nanoTime();
    }

    synchronized long unservedNs() {
        return System.nanoTime() - servedNs;
    }

    synchronized boolean ended() {
        return ended;
    }

    synchronized void end(@Nullable SuretyException cause) {
        if (!ended) {
            ended = true;
            failure = cause;
            notifyAll();
        }
    }

    synchronized void close() {
        unread.clear();
        end(null);
    }

    /** False for a result that another connection has brought. */
    synchronized boolean wants(long windowEnd) {
        return next == null || windowEnd >= next;
    }
}
