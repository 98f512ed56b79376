package io.surety.consensus.store;

import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes and forces one frame at a time, on a loop of its own. Called on the main loop. */
final class SegmentWriter {
    private final SegmentFiles files;
    private final Loop mainLoop;
    private final Loop loop;
    private final int mostKeptBytes;

    /** Its own loop has this during a write, and the main loop between them. */
    private ByteWriter frame = new ByteWriter();

    /** Owned by its own loop. */
    private @Nullable DiskFile file;

    private boolean used;

    SegmentWriter(SegmentFiles files, Loop mainLoop, Loop loop, int mostKeptBytes) {
        this.files = files;
        this.mainLoop = mainLoop;
        this.loop = loop;
        this.mostKeptBytes = mostKeptBytes;
    }

    /** Returns where the next frame goes. A failure halts the node. */
    long write(LogFrames.Stamp stamp, long position, List<LogRecord> records, Runnable whenDurable) {
        LogFrames.encode(stamp, records, frame);
        ByteWriter bytes = frame;
        if (bytes.size() > mostKeptBytes) {
            frame = new ByteWriter();
        }
        used = true;
        long end = position + bytes.size();
        loop.execute(() -> mainLoop.when(writeHere(stamp.segment(), position, bytes), _ -> whenDurable.run()));
        return end;
    }

    /** Called before its first frame for another segment. */
    void closeSegment() {
        if (used) {
            used = false;
            loop.execute(() -> {
                if (file != null) {
                    file.close();
                    file = null;
                }
            });
        }
    }

    private CompletableFuture<Void> writeHere(long segment, long position, ByteWriter bytes) {
        DiskFile open = file == null ? files.openToWrite(segment) : file;
        file = open;
        LogFrames.addChecksum(bytes);
        open.write(position, bytes.reserve(0), 0, bytes.size());
        // What a failed force did not write may stay readable in a cache, and a restart would take it for durable.
        return open.forceHere().whenComplete((_, failure) -> {
            if (failure != null) {
                open.truncate(position);
            }
        });
    }
}
