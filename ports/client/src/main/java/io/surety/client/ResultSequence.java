package io.surety.client;

import io.surety.protocol.SuretyException;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Merges the lines of any number of connections. Each starts at or before the next result and has no gaps, and every
 * node gives the same content, so the first line that is new is the right one.
 */
final class ResultSequence {
    private static final int MAX_UNREAD = 4;
    private static final Pattern END_OF_LABEL = Pattern.compile("\"decided_at\":[-\\d.]+");

    private final ResultQuery query;
    private final ArrayDeque<URI> freeNodes;
    private final ArrayDeque<Results.Line> unread = new ArrayDeque<>();
    private final Set<URI> nodes;
    private final Set<URI> foreign = new HashSet<>();
    private @Nullable String taskId;
    private @Nullable Long next;
    private @Nullable Long last;
    private @Nullable Long start;
    private boolean lastWasEmpty;
    /** The last line up to its rows and globals. Null once a node has given that result otherwise. */
    private @Nullable String lastLabel;

    private long count;
    private long servedNs = System.nanoTime();
    private @Nullable Long refusedSinceNs;
    /** Connections that hold a line for which the program has yet to make room. */
    private int offering;

    private boolean ended;
    private @Nullable SuretyException failure;

    ResultSequence(ResultQuery query, @Nullable String taskId, @Nullable Long from, List<URI> nodes) {
        this.query = query;
        this.nodes = Set.copyOf(nodes);
        this.taskId = taskId;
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
            giveBack(used);
        }
        return freeNodes.remove();
    }

    synchronized void giveBack(URI used) {
        freeNodes.add(used);
    }

    /** Notes whether a node was of another cluster when last asked, and says whether all of them were. */
    synchronized boolean noteForeign(URI node, boolean isForeign) {
        var _ = isForeign ? foreign.add(node) : foreign.remove(node);
        return foreign.containsAll(nodes);
    }

    /** The task that is followed; null until a node has named it. */
    synchronized @Nullable String taskId() {
        return taskId;
    }

    /** Takes a connection's word that it has offered all that is wanted before {@code from}. The first decides the task. */
    synchronized void reach(String ofTask, long from) {
        taskId = Objects.requireNonNullElse(taskId, ofTask);
        if (!taskId.equals(ofTask)) {
            // It was opened before the task was known. The next request names it, and is told what became of it.
            throw SuretyException.unavailable("two nodes have different tasks of the name " + query.task());
        }
        start = Objects.requireNonNullElse(start, from);
        next = next == null ? from : Math.max(next, from);
        ended |= query.endsBefore(next);
        notifyAll();
    }

    /** The window_end to resume from; null until a node has said where it starts, if none was asked for. */
    synchronized @Nullable Long next() {
        return next;
    }

    /** The window_end of the last line that was taken in; null before the first. */
    synchronized @Nullable Long last() {
        return last;
    }

    /** Whether changes can build on the last line. After two lost machines, its result may have been made again. */
    synchronized boolean lastStands() {
        return lastLabel != null;
    }

    /** With {@code skipEmpty}, whether the last line shows that an empty result would have nothing to remove. */
    synchronized boolean lastWasEmpty() {
        return lastWasEmpty;
    }

    /** Two connections that each start at their node's newest result could leave a gap, so a spare waits for the first. */
    synchronized void awaitStart() throws InterruptedException {
        while (next == null && !ended) {
            wait();
        }
    }

    /** Waits until a node has said where the subscription starts. False too if none ever does. */
    synchronized boolean startsAtFirst() throws InterruptedException {
        while (start == null && !ended) {
            wait();
        }
        return start != null && start == ResultQuery.FIRST;
    }

    /** Says whether a result is no longer wanted after a wait, which goes on while it is the program that is slow. */
    synchronized boolean awaitPast(long windowEnd, long patienceMs) throws InterruptedException {
        long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
        while (!ended && (next == null || next <= windowEnd)) {
            if (offering > 0) {
                untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
            } else if (untilNs - System.nanoTime() <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, untilNs - System.nanoTime());
        }
        return true;
    }

    synchronized void offer(Results.Line line) throws InterruptedException {
        offering++;
        try {
            while (!ended && isNew(line) && unread.size() >= MAX_UNREAD) {
                wait();
            }
        } finally {
            offering--;
            noteServed();
            noteAdmitted();
        }
        if (!ended && isNew(line)) {
            unread.add(line);
            last = line.windowEnd();
            lastLabel = labelOf(line);
            lastWasEmpty = query.skipEmpty() && isEmpty(line);
            next = query.after(last);
            ended = ++count == query.limit() || query.endsBefore(next);
            notifyAll();
        } else if (Objects.equals(last, line.windowEnd()) && !labelOf(line).equals(lastLabel)) {
            lastLabel = null;
            throw SuretyException.unavailable("the result at " + last + " was made again");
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
        return offering > 0 ? 0 : System.nanoTime() - servedNs;
    }

    /** Some node has shown that it has room for the subscription. */
    synchronized void noteAdmitted() {
        refusedSinceNs = null;
    }

    /** Some node had no room. Returns how long it is since the first to say so. */
    synchronized long noteRefused() {
        long nowNs = System.nanoTime();
        refusedSinceNs = Objects.requireNonNullElse(refusedSinceNs, nowNs);
        return offering > 0 ? 0 : nowNs - refusedSinceNs;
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

    private static String labelOf(Results.Line line) {
        Matcher end = END_OF_LABEL.matcher(line.json());
        return line.json().substring(0, end.find() ? end.end() : 0);
    }

    /** Neither text can occur inside a string, where quotes are escaped. */
    private static boolean isEmpty(Results.Line line) {
        return line.whole()
                && line.json().contains("\"rows\":[]")
                && !line.json().contains("\"complete\":false");
    }

    private boolean isNew(Results.Line line) {
        return next == null || line.windowEnd() >= next;
    }
}
