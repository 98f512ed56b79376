package io.surety.cluster.range;

import io.surety.cluster.services.CheckpointFile;
import io.surety.operators.counts.RangeWindow;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.function.LongFunction;

/** Saves a window's tree now and then, so that a restart replays minutes of the ring, not a day. */
final class WindowCheckpoints {
    private static final long MIN_SLIDES_BETWEEN = 300;

    private final CheckpointFile file;
    private long origin;

    WindowCheckpoints(Platform platform, Loop loop, String path) {
        this.file = new CheckpointFile(platform, loop, path, MIN_SLIDES_BETWEEN);
    }

    /** The window as last saved. A new one ignores the slides up to the ring's floor, which no result needs. */
    RangeWindow open(long floor, LongFunction<RangeWindow> withOrigin) {
        byte[] stored = file.read();
        if (stored == null) {
            origin = floor;
            return withOrigin.apply(origin);
        }
        ByteReader in = new ByteReader(stored);
        origin = in.getSigned();
        RangeWindow window = withOrigin.apply(origin);
        file.restoredAt(window.restore(in.getBytes()));
        return window;
    }

    void dropIfPast(long slide) {
        file.dropIfPast(slide, stored -> {
            ByteReader in = new ByteReader(stored);
            var _ = in.getSigned();
            return RangeWindow.slideOf(in.getBytes());
        });
    }

    /** The window has counted no slide up to this one. */
    long origin() {
        return origin;
    }

    /** The slide that a restart would begin from, or Long.MAX_VALUE. */
    long slide() {
        return file.slide();
    }

    void maybeSave(RangeWindow window, long slide) {
        file.maybeSave(
                slide,
                window::heapBytes,
                () -> new ByteWriter()
                        .putSigned(origin)
                        .putBytes(window.checkpoint())
                        .toBytes());
    }

    void delete() {
        file.delete();
    }
}
