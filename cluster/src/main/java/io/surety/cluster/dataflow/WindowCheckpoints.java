package io.surety.cluster.dataflow;

import io.surety.operators.counts.RangeWindow;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.util.function.LongFunction;

/** Saves a window's tree now and then, so that a restart replays minutes of the ring, not a day. */
final class WindowCheckpoints {
    private static final int FORMAT_VERSION = 1;
    private static final long MIN_SLIDES_BETWEEN = 300;
    private static final long MIN_MS_BETWEEN = 15_000;

    private final Platform platform;
    private final Loop loop;
    private final String path;
    private long origin;
    private long savedSlide = Long.MAX_VALUE;
    private long dueAtSlide = Long.MIN_VALUE;
    private long dueAtMs;
    private boolean saving;
    private boolean deleted;

    WindowCheckpoints(Platform platform, Loop loop, String path) {
        this.platform = platform;
        this.loop = loop;
        this.path = path;
        this.dueAtMs = platform.clock().monotonicMs() + MIN_MS_BETWEEN;
    }

    /** The window as last saved. A new one ignores the slides up to the ring's floor, which no result needs. */
    RangeWindow open(long floor, LongFunction<RangeWindow> withOrigin) {
        byte[] stored = CheckedFile.read(platform.disk(), path, FORMAT_VERSION);
        if (stored == null) {
            origin = floor;
            return withOrigin.apply(origin);
        }
        ByteReader in = new ByteReader(stored);
        origin = in.getSigned();
        RangeWindow window = withOrigin.apply(origin);
        savedSlide = window.restore(in.getBytes());
        return window;
    }

    /** The slide that a restart would begin from, or Long.MAX_VALUE. */
    long slide() {
        return savedSlide;
    }

    void maybeSave(RangeWindow window, long slide) {
        long nowMs = platform.clock().monotonicMs();
        if (saving || slide < dueAtSlide || nowMs < dueAtMs) {
            return;
        }
        saving = true;
        // Spread out, so that the owners of a range do not all stall on the same slide.
        dueAtSlide = slide + MIN_SLIDES_BETWEEN + platform.random().nextLong(MIN_SLIDES_BETWEEN / 4);
        dueAtMs = nowMs + MIN_MS_BETWEEN;
        byte[] content =
                new ByteWriter().putSigned(origin).putBytes(window.checkpoint()).toBytes();
        loop.when(
                CheckedFile.write(platform.disk(), path, FORMAT_VERSION, content),
                _ -> {
                    saving = false;
                    savedSlide = slide;
                },
                failure -> {
                    if (!deleted) {
                        throw new IllegalStateException("cannot write " + path, failure);
                    }
                });
    }

    void delete() {
        deleted = true;
        platform.disk().delete(path);
    }
}
