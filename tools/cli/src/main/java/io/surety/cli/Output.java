package io.surety.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Standard output or error. The JDK's own drops what a full pipe does not take if the parent process has made that
 * non-blocking, and forgets why a write failed.
 */
final class Output extends OutputStream {
    private static final long FULL_PAUSE_NS = Duration.ofMillis(1).toNanos();

    /** A channel copies all that it is offered, however little it then writes. */
    private static final int MOST_BYTES = 64 << 10;

    private final WritableByteChannel channel;
    private volatile @Nullable IOException failure;

    Output(WritableByteChannel channel) {
        this.channel = channel;
    }

    static Output of(FileDescriptor descriptor) {
        return new Output(new FileOutputStream(descriptor).getChannel());
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        // A channel closes if an interrupted thread uses it.
        boolean interrupted = false;
        try {
            for (int done = 0; done < length; ) {
                interrupted |= Thread.interrupted();
                int written = channel.write(ByteBuffer.wrap(bytes, offset + done, Math.min(MOST_BYTES, length - done)));
                if (written == 0) {
                    LockSupport.parkNanos(FULL_PAUSE_NS);
                }
                done += written;
            }
        } catch (IOException e) {
            failure = Objects.requireNonNullElse(failure, e);
            throw e;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Why something was not written. Null if all was, or if the reader had had enough, as `head` does. */
    @Nullable
    String loss() {
        IOException first = failure;
        return first == null || isBrokenPipe(first)
                ? null
                : Objects.requireNonNullElseGet(first.getMessage(), first::toString);
    }

    /** Java gives only an error's text, which is in the user's language. So this breaks a pipe of its own to compare. */
    private static boolean isBrokenPipe(IOException failure) {
        try {
            Pipe pipe = Pipe.open();
            try (Pipe.SinkChannel sink = pipe.sink()) {
                pipe.source().close();
                sink.write(ByteBuffer.allocate(1));
            }
            return false;
        } catch (IOException broken) {
            return Objects.equals(broken.getMessage(), failure.getMessage());
        }
    }
}
