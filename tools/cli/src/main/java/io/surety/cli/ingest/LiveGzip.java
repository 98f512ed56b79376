package io.surety.cli.ingest;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The text of a gzipped pipe. No byte leaves a member before that member's checksum, since a wrong value that was saved
 * cannot be taken back. A thread of its own reads the pipe, which may block in the middle of a member.
 */
public final class LiveGzip extends InputStream {
    private static final int MEMORY_BYTES = 1 << 20;
    private static final int MEMBERS_AHEAD = 16;
    private static final long LOOK_EVERY_MS = 50;

    /** What to do, once, when a member's text has waited so long for its checksum. */
    public record Overdue(Duration after, Action action) {
        /** It ends the reading by throwing. */
        public interface Action {
            void run() throws IOException;
        }
    }

    /** One with no bytes is the end of the pipe. */
    private record Member(
            InputStream text, long bytes, @Nullable Exception failure) {
        static Member last(@Nullable Exception failure) {
            return new Member(nullInputStream(), 0, failure);
        }
    }

    private final BufferedInputStream raw;
    private final Path directory;
    private final BlockingQueue<Member> checked = new ArrayBlockingQueue<>(MEMBERS_AHEAD);
    private final Thread reader = Thread.ofPlatform().daemon().name("gzip").unstarted(this::readMembers);
    private @Nullable Overdue overdue;
    private @Nullable Member member;
    private long leftBytes;

    /** When the first text came of the member that is being checked. */
    private volatile @Nullable Long heldSinceNanos;

    private LiveGzip(BufferedInputStream raw, Path directory, Overdue overdue) {
        this.raw = raw;
        this.directory = directory;
        this.overdue = overdue;
    }

    /** A pipe's bytes, inflated if they are gzip. A long member waits in the directory. */
    static InputStream textOf(InputStream pipe, Path directory, Overdue overdue) throws IOException {
        BufferedInputStream raw = new BufferedInputStream(pipe, Source.BUFFER_BYTES);
        if (!Source.isGzipped(raw)) {
            return raw;
        }
        LiveGzip text = new LiveGzip(raw, directory, overdue);
        text.reader.start();
        return text;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (member == null || (leftBytes == 0 && member.bytes > 0)) {
            closeMember();
            member = awaitMember();
            leftBytes = member.bytes;
        }
        if (member.failure != null) {
            throw new IOException(member.failure.getMessage(), member.failure);
        }
        int count = member.text.read(into, offset, length);
        leftBytes -= Math.max(0, count);
        return count;
    }

    @Override
    public int available() {
        Member next = checked.peek();
        return (int) Math.min(Integer.MAX_VALUE, leftBytes + (next == null ? 0 : next.bytes));
    }

    private Member awaitMember() throws IOException {
        try {
            Member next;
            while ((next = checked.poll(LOOK_EVERY_MS, TimeUnit.MILLISECONDS)) == null) {
                Long sinceNanos = heldSinceNanos;
                Overdue limit = overdue;
                if (limit != null && sinceNanos != null && System.nanoTime() - sinceNanos > limit.after.toNanos()) {
                    overdue = null;
                    limit.action.run();
                }
            }
            return next;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }

    private void readMembers() {
        try {
            Member next;
            do {
                next = nextMember();
                checked.put(next);
            } while (next.bytes > 0);
        } catch (InterruptedException _) {
            // The text has been closed.
        }
    }

    /** Each has an inflater of its own. One for all would keep a member's end until it had the next one's header. */
    private Member nextMember() {
        try {
            while (hasMember()) {
                try (InputStream text = new GzipCompressorInputStream(CloseShieldInputStream.wrap(raw))) {
                    // A writer may send the header long before it has a row.
                    int first = text.read();
                    if (first >= 0) {
                        return spool(first, text);
                    }
                }
            }
            return Member.last(null);
        } catch (IOException | RuntimeException e) {
            return Member.last(e);
        }
    }

    private Member spool(int first, InputStream rest) throws IOException {
        heldSinceNanos = System.nanoTime();
        InputStream text = new SequenceInputStream(new ByteArrayInputStream(new byte[] {(byte) first}), rest);
        byte[] start = text.readNBytes(MEMORY_BYTES);
        FileChannel more = start.length < MEMORY_BYTES ? null : Spool.of(text, directory);
        heldSinceNanos = null;
        InputStream inMemory = new ByteArrayInputStream(start);
        return more == null
                ? new Member(inMemory, start.length, null)
                : new Member(
                        new SequenceInputStream(inMemory, Channels.newInputStream(more)),
                        start.length + more.size(),
                        null);
    }

    private boolean hasMember() throws IOException {
        raw.mark(1);
        if (raw.read() < 0) {
            return false;
        }
        raw.reset();
        if (!Source.isGzipped(raw)) {
            throw new IOException("its gzip is followed by bytes that are not gzip");
        }
        return true;
    }

    private void closeMember() throws IOException {
        if (member != null) {
            member.text.close();
        }
    }

    @Override
    public void close() throws IOException {
        reader.interrupt();
        try (raw) {
            do {
                closeMember();
            } while ((member = checked.poll()) != null);
        }
    }
}
