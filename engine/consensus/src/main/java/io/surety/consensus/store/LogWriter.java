package io.surety.consensus.store;

import io.surety.platform.Clock;
import io.surety.platform.Platform;
import io.surety.platform.TypicalDelay;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** The forced writes that are under way at the log's end. They may overlap, but finish in order. Called on the main loop. */
final class LogWriter {
    static final int MOST_WRITES = Platform.LOG_WRITERS;

    private static final int SLOW_WRITE_MEMORY_MS = 1000;

    /** The first writer takes every frame unless the disk is slow. */
    private static final int FIRST_WRITERS_BUFFER_BYTES = 8 << 20;

    private static final int OTHERS_BUFFER_BYTES = 128 << 10;

    private static final class Write {
        final SegmentWriter writer;
        final long startedMs;
        final Runnable whenDurable;
        boolean forced;

        Write(SegmentWriter writer, long startedMs, Runnable whenDurable) {
            this.writer = writer;
            this.startedMs = startedMs;
            this.whenDurable = whenDurable;
        }
    }

    private final Platform platform;
    private final Clock clock;
    private final List<SegmentWriter> writers;
    private final Deque<SegmentWriter> idle;
    private final Deque<Write> underWay = new ArrayDeque<>();
    private final TypicalDelay typical = new TypicalDelay();
    private LogFrames.Stamp stamp = new LogFrames.Stamp(0, 0, 1);
    private long position;
    private long lastEndedMs;
    private long lastTookMs;

    LogWriter(Platform platform, SegmentFiles files) {
        this.platform = platform;
        this.clock = platform.clock();
        this.writers = IntStream.range(0, MOST_WRITES)
                .mapToObj(number -> new SegmentWriter(
                        files,
                        platform.mainLoop(),
                        platform.diskLoop(number),
                        number == 0 ? FIRST_WRITERS_BUFFER_BYTES : OTHERS_BUFFER_BYTES))
                .toList();
        this.idle = new ArrayDeque<>(writers);
    }

    /** No write may be under way. Were this segment to outlive the end of the last, the log would have a gap. */
    void begin(long segment) {
        writers.forEach(SegmentWriter::closeSegment);
        stamp = new LogFrames.Stamp(
                platform.random().nextLong(), segment, platform.disk().writeUnitBytes());
        position = 0;
    }

    void write(List<LogRecord> records, Runnable whenDurable) {
        SegmentWriter writer = underWay.isEmpty() ? writers.getFirst() : idle.element();
        idle.remove(writer);
        Write write = new Write(writer, clock.monotonicMs(), whenDurable);
        underWay.add(write);
        position = writer.write(stamp, position, records, () -> forced(write));
    }

    long bytesInSegment() {
        return position;
    }

    int writesUnderWay() {
        return underWay.size();
    }

    /** Of the oldest write that is under way, or 0. */
    long longestWaitMs() {
        return underWay.isEmpty() ? 0 : clock.monotonicMs() - underWay.getFirst().startedMs;
    }

    /** Of the newest, likewise. */
    long shortestWaitMs() {
        return underWay.isEmpty() ? 0 : clock.monotonicMs() - underWay.getLast().startedMs;
    }

    /** How long the last write took, or 0 if that was long ago. */
    long recentMs() {
        return clock.monotonicMs() - lastEndedMs < SLOW_WRITE_MEMORY_MS ? lastTookMs : 0;
    }

    long typicalMs() {
        return typical.ms();
    }

    /** Start-up reads no further than a frame that is missing, so a later one is worth nothing without it. */
    private void forced(Write write) {
        write.forced = true;
        while (!underWay.isEmpty() && underWay.element().forced) {
            Write done = underWay.remove();
            idle.addFirst(done.writer);
            lastEndedMs = clock.monotonicMs();
            lastTookMs = lastEndedMs - done.startedMs;
            typical.add(lastTookMs);
            done.whenDurable.run();
        }
    }
}
