package io.surety.postgres.link;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.IOUtils;

/** Gives each connection to a socket a thread, until the socket is closed. */
public final class Acceptor {
    private static final Duration RETRY_AFTER = Duration.ofMillis(100);

    /** DuckDB recurses as deeply as a query nests, and expects a native thread's stack. */
    public static final long STACK_BYTES = 8 << 20;

    /** Talks over a connection, which is closed afterwards. */
    public interface Talk {
        void over(DataInputStream in, DataOutputStream out) throws IOException;
    }

    private Acceptor() {}

    public static ServerSocketChannel bind(Path path) throws IOException {
        return ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(path), 1024);
    }

    public static void start(String name, ServerSocketChannel socket, Talk talk) {
        Thread.Builder threads = Thread.ofPlatform().name(name).daemon().stackSize(STACK_BYTES);
        threads.start(() -> {
            while (socket.isOpen()) {
                SocketChannel accepted = null;
                try {
                    SocketChannel connection = socket.accept();
                    accepted = connection;
                    threads.start(() -> serve(connection, talk));
                } catch (IOException | OutOfMemoryError _) {
                    // It was closed, or is short of files or threads for now.
                    IOUtils.closeQuietly(accepted);
                    LockSupport.parkNanos(RETRY_AFTER.toNanos());
                }
            }
        });
    }

    private static void serve(SocketChannel connection, Talk talk) {
        try (connection;
                DataOutputStream out = output(connection)) {
            talk.over(input(connection), out);
        } catch (IOException _) {
            // The other end has gone.
        }
    }

    static DataInputStream input(SocketChannel connection) {
        return new DataInputStream(new BufferedInputStream(Channels.newInputStream(connection)));
    }

    static DataOutputStream output(SocketChannel connection) {
        return new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(connection), 64 << 10));
    }
}
