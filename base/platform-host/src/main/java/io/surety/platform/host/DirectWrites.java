package io.surety.platform.host;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Writes of whole pages that go straight to the device. The page cache would take most of their CPU, and they are seldom read. */
final class DirectWrites {
    private static final int LEAST_BUFFER_BYTES = DiskFile.PAGE_BYTES;

    /** Each call waits for the device, so all but the largest writes are made in one. */
    private static final int MOST_BUFFER_BYTES = 4 << 20;

    private static final ThreadLocal<ByteBuffer> BUFFERS = ThreadLocal.withInitial(() -> aligned(LEAST_BUFFER_BYTES));

    /** The log's writes may have to wait behind one such piece of a file, but no longer behind the whole. */
    private static final int FILE_BUFFER_BYTES = 1 << 20;

    /** Whole files are written by threads that come and go. */
    private static final Queue<ByteBuffer> SPARE_FOR_FILES = new ArrayBlockingQueue<>(4);

    private DirectWrites() {}

    /** Null where the file system has no such writes, or wants larger blocks than a page. */
    static @Nullable FileChannel open(Path file) throws IOException {
        FileChannel channel = null;
        try {
            channel = FileChannel.open(file, READ, WRITE, directOption());
            channel.read(BUFFERS.get().clear().limit(DiskFile.PAGE_BYTES), 0);
            return channel;
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException unsupported) {
            if (channel != null) {
                channel.close();
            }
            return null;
        }
    }

    /** The compiler warns of its class, which is not part of the standard. */
    private static OpenOption directOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    static void write(FileChannel channel, long position, byte[] from, int offset, int length) throws IOException {
        ByteBuffer buffer = BUFFERS.get();
        if (buffer.capacity() < Math.min(length, MOST_BUFFER_BYTES)) {
            buffer = aligned(2 * Integer.highestOneBit(Math.min(length, MOST_BUFFER_BYTES) - 1));
            BUFFERS.set(buffer);
        }
        for (int done = 0; done < length; ) {
            buffer.clear().put(from, offset + done, Math.min(length - done, buffer.capacity()));
            done += channel.write(buffer.flip(), position + done);
        }
    }

    /** Writes pieces one after another from the start of an empty file. */
    static void writeWhole(FileChannel channel, byte[][] pieces) throws IOException {
        ByteBuffer buffer = Objects.requireNonNullElseGet(SPARE_FOR_FILES.poll(), () -> aligned(FILE_BUFFER_BYTES));
        long size = 0;
        buffer.clear();
        for (byte[] piece : pieces) {
            for (int done = 0, count; done < piece.length; done += count) {
                count = Math.min(piece.length - done, buffer.remaining());
                if (!buffer.put(piece, done, count).hasRemaining()) {
                    drain(buffer, channel);
                }
            }
            size += piece.length;
        }
        drain(buffer.put(new byte[Math.floorMod(-buffer.position(), DiskFile.PAGE_BYTES)]), channel);
        channel.truncate(size);
        var _ = SPARE_FOR_FILES.offer(buffer);
    }

    private static void drain(ByteBuffer buffer, FileChannel channel) throws IOException {
        for (buffer.flip(); buffer.hasRemaining(); ) {
            channel.write(buffer);
        }
        buffer.clear();
    }

    private static ByteBuffer aligned(int bytes) {
        return ByteBuffer.allocateDirect(bytes + DiskFile.PAGE_BYTES - 1).alignedSlice(DiskFile.PAGE_BYTES);
    }
}
