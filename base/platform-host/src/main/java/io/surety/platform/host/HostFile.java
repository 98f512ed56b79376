package io.surety.platform.host;

import io.surety.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** An open file. At most one force runs and one waits, so a hung disk cannot pile up threads. */
final class HostFile implements DiskFile {
    /** The JDK copies through a native buffer as large as the call, and each thread keeps its largest. */
    private static final int MAX_CALL_BYTES = 256 << 10;

    /** The kernel would gather gigabytes and write them at once, and every log on the disk would wait. See journal/decisions/unforced-writes.md. */
    static final int MAX_UNFORCED_BYTES = 8 << 20;

    /** How bytes get to the channel. */
    interface Writing {
        void write(FileChannel channel, long position, byte[] from, int offset, int length) throws IOException;
    }

    private final Path path;
    private final Writing writing;
    private final Forces forces;
    private final FileChannel channel;
    private final Executor forceThreads;
    private final Runnable forceName;
    private final ReadAhead readAhead;
    private @Nullable CompletableFuture<Void> nextForce;
    private boolean forcing;
    private boolean closed;
    private long unforcedBytes;

    // Used only by the one force that is running.
    private boolean nameForced;
    private @Nullable UncheckedIOException forceFailure;

    HostFile(Path path, FileChannel channel, Executor forceThreads, Runnable forceName) {
        this(path, channel, HostFile::write, new Forces(), forceThreads, forceName);
    }

    HostFile(
            Path path, FileChannel channel, Writing writing, Forces forces, Executor forceThreads, Runnable forceName) {
        this.forces = forces;
        this.writing = writing;
        this.path = path;
        this.channel = channel;
        this.forceThreads = forceThreads;
        this.forceName = forceName;
        readAhead = new ReadAhead(path, forceThreads);
    }

    @Override
    public long size() {
        return Io.get("measure", path, channel::size);
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        Io.run("read", path, () -> {
            int done = 0;
            while (done < length) {
                int count = channel.read(slice(into, offset + done, length - done), position + done);
                if (count < 0) {
                    throw new EOFException("it ends before byte " + (position + length));
                }
                done += count;
            }
        });
    }

    @Override
    public void readAhead(long position, int length) {
        readAhead.start(position, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
        Io.run("write", path, () -> writing.write(channel, position, from, offset, length));
        if (isNeglected(length)) {
            // A failure sticks, so the owner's next force reports it.
            var _ = force();
        }
    }

    /** It goes by the earlier writes, since the owner may be about to force this one. */
    private synchronized boolean isNeglected(int writtenBytes) {
        boolean neglected = unforcedBytes >= MAX_UNFORCED_BYTES;
        unforcedBytes += writtenBytes;
        return neglected;
    }

    static void write(FileChannel channel, long position, byte[] from, int offset, int length) throws IOException {
        int done = 0;
        while (done < length) {
            done += channel.write(slice(from, offset + done, length - done), position + done);
        }
    }

    private static ByteBuffer slice(byte[] bytes, int offset, int length) {
        return ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_CALL_BYTES));
    }

    @Override
    public void truncate(long size) {
        Io.run("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public CompletableFuture<Void> force() {
        return forceOn(forceThreads);
    }

    @Override
    public CompletableFuture<Void> forceHere() {
        return forceOn(Runnable::run);
    }

    private CompletableFuture<Void> forceOn(Executor thread) {
        CompletableFuture<Void> force;
        synchronized (this) {
            unforcedBytes = 0;
            if (nextForce == null) {
                nextForce = new CompletableFuture<>();
            }
            force = nextForce;
            if (forcing) {
                return force;
            }
            forcing = true;
        }
        thread.execute(this::runForces);
        return force;
    }

    private void runForces() {
        for (CompletableFuture<Void> force = takeForce(); force != null; force = takeForce()) {
            // The kernel reports a lost write once and then calls the pages clean, so a failure must stick.
            if (forceFailure == null) {
                forceNow();
            }
            if (forceFailure == null) {
                force.complete(null);
            } else {
                force.completeExceptionally(forceFailure);
            }
        }
    }

    private void forceNow() {
        try {
            forces.run(() -> Io.run("force", path, () -> channel.force(false)));
            if (!nameForced) {
                forceName.run();
                nameForced = true;
            }
        } catch (UncheckedIOException e) {
            forceFailure = e;
            try {
                PageCache.evict(path);
            } catch (IOException alsoFailed) {
                e.addSuppressed(alsoFailed);
            }
        }
    }

    private synchronized @Nullable CompletableFuture<Void> takeForce() {
        CompletableFuture<Void> force = nextForce;
        nextForce = null;
        forcing = force != null;
        closeIfDone();
        return force;
    }

    @Override
    public synchronized void close() {
        closed = true;
        closeIfDone();
    }

    private void closeIfDone() {
        if (closed && !forcing) {
            Io.run("close", path, channel::close);
        }
    }
}
