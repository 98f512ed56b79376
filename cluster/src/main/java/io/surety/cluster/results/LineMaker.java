package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.dataflow.Milestone;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.feed.FeedId;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes one sequence of result lines, for every subscriber that is at the same place in it. So a hundred live
 * subscribers cost one copy of the rows. Used on one subscriber loop.
 */
final class LineMaker {
    /** In place of the last slide that a subscriber was sent. */
    static final long NOTHING = Long.MIN_VALUE;

    /** In place of a result that is empty, for a subscriber who skips those. */
    static final byte[] SKIPPED = new byte[0];

    private static final int MAX_KEPT_LINES = 32;
    private static final int MAX_KEPT_BYTES = 8 << 20;

    /** The line for a slide, as sent to someone who last got {@code previous}. */
    private record Line(long previous, long windowEnd, byte[] bytes) {}

    private final NodeServices services;
    private final FeedId feed;
    private final ResultAssembler assembler;
    private final boolean changesOnly;
    private final long slideSeconds;
    private final Set<Runnable> readers = new LinkedHashSet<>();
    private final Deque<Line> kept = new ArrayDeque<>();
    private long keptBytes;
    private long lastWritten = NOTHING;

    /** The slide that is being gathered, or NOTHING. */
    private long gathering = NOTHING;

    LineMaker(NodeServices services, Loop loop, TaskEntry task, ResultQuery query) {
        this.assembler = new ResultAssembler(
                new TaskFeeds(
                        services, loop, task.id(), () -> List.copyOf(readers).forEach(Runnable::run)),
                task,
                query);
        this.services = services;
        this.feed = FeedId.results(task.id());
        this.changesOnly = query.rows() == ResultQuery.Rows.CHANGES;
        this.slideSeconds = task.plan().slideSeconds();
    }

    /** Each reader is run whenever more input has come. */
    Set<Runnable> readers() {
        return readers;
    }

    /** Whether {@link #line} can serve this subscriber without taking the others anywhere that they are not going. */
    boolean suits(long previous, long windowEnd) {
        if (find(previous, windowEnd) != null || canRepeat(previous, windowEnd)) {
            return true;
        }
        boolean follows = previous == lastWritten
                || (previous == NOTHING && (gathering == windowEnd || lastWritten + slideSeconds == windowEnd));
        return follows && (gathering == NOTHING || gathering == windowEnd);
    }

    /** The line, {@link #SKIPPED}, or null until its input is in. For a maker that suits, or a subscriber's own new one. */
    byte @Nullable [] line(long previous, long windowEnd, LongFunction<List<PartitionEntry>> ownersOf) {
        Line known = find(previous, windowEnd);
        if (known != null) {
            return known.bytes;
        }
        if (canRepeat(previous, windowEnd)) {
            return keep(previous, windowEnd, assembler.write(true));
        }
        // A subscriber that fell behind its companions needs the rows that it last got, to be told what has changed.
        if (previous != NOTHING && lastWritten == NOTHING && make(previous, ownersOf) == null) {
            return null;
        }
        byte[] made = make(windowEnd, ownersOf);
        return made == null || made.length == 0 || !changesOnly || previous != NOTHING
                ? made
                : line(previous, windowEnd, ownersOf);
    }

    /** Whether it is still reading up to where its only subscriber was. */
    boolean isResuming(long previous) {
        return lastWritten == NOTHING && gathering == previous && previous != NOTHING;
    }

    long nextPossiblyFull() {
        return assembler.nextPossiblyFull();
    }

    private byte @Nullable [] make(long windowEnd, LongFunction<List<PartitionEntry>> ownersOf) {
        gathering = windowEnd;
        if (!assembler.gather(windowEnd, ownersOf.apply(windowEnd))) {
            return null;
        }
        Milestone.GATHERED.passed(services, feed, windowEnd);
        boolean shown = assembler.settle(windowEnd);
        gathering = NOTHING;
        if (!shown) {
            return SKIPPED;
        }
        long previous = lastWritten;
        lastWritten = windowEnd;
        byte[] bytes = assembler.write(!changesOnly || previous == NOTHING);
        Milestone.WRITTEN.passed(services, feed, windowEnd);
        return keep(previous, windowEnd, bytes);
    }

    private boolean canRepeat(long previous, long windowEnd) {
        return windowEnd == lastWritten && (!changesOnly || previous == NOTHING) && assembler.stillShows(windowEnd);
    }

    private @Nullable Line find(long previous, long windowEnd) {
        for (Line line : kept.reversed()) {
            if (line.windowEnd == windowEnd && (!changesOnly || line.previous == previous)) {
                return line;
            }
        }
        return null;
    }

    private byte[] keep(long previous, long windowEnd, byte[] bytes) {
        kept.add(new Line(previous, windowEnd, bytes));
        keptBytes += bytes.length;
        // Two are enough to let a second subscriber fall in with a lone one.
        int most = readers.size() > 1 ? MAX_KEPT_LINES : 2;
        while (kept.size() > most || (kept.size() > 2 && keptBytes > MAX_KEPT_BYTES)) {
            keptBytes -= kept.remove().bytes.length;
        }
        return bytes;
    }
}
