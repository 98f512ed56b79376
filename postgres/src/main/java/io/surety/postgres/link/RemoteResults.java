package io.surety.postgres.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import io.surety.query.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * A {@link ResultSource} in another process of the same build. Each call has a connection of its own. Its reply is
 * pieces with their lengths, where a length of -1 announces a failure.
 */
public record RemoteResults(Path socket) implements ResultSource {
    private static final int FAILED = -1;

    enum Verb {
        TABLES,
        NEWEST,
        RETAINED,
        READ
    }

    record Call(Verb verb, String task, Slice slice) {
        static Call of(Verb verb, String task, long from) {
            return new Call(verb, task, new Slice(from, from, List.of()));
        }
    }

    /** The other end. */
    public static void serve(ServerSocketChannel socket, ResultSource source) {
        Acceptor.start("postgres-results", socket, (in, out) -> {
            try {
                answer(Json.MAPPER.readValue(receive(in), Call.class), source, out);
            } catch (SqlFailure failure) {
                out.writeInt(FAILED);
                out.writeUTF(failure.state().name());
                send(out, failure.detail().getBytes(UTF_8));
            }
        });
    }

    private static void answer(Call call, ResultSource source, DataOutputStream out) throws IOException {
        switch (call.verb) {
            case TABLES -> send(out, Json.MAPPER.writeValueAsBytes(source.tables()));
            case NEWEST -> send(out, Json.MAPPER.writeValueAsBytes(source.newest(call.task)));
            case RETAINED -> {
                source.requireRetained(call.task, call.slice.from());
                send(out, new byte[0]);
            }
            case READ -> {
                try (Lines lines = source.read(call.task, call.slice)) {
                    byte[] piece;
                    do {
                        piece = lines.next();
                        send(out, piece);
                    } while (piece.length > 0);
                }
            }
        }
    }

    private static void send(DataOutputStream out, byte[] piece) throws IOException {
        out.writeInt(piece.length);
        out.write(piece);
        out.flush();
    }

    private static byte[] receive(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length == FAILED) {
            throw SqlState.valueOf(in.readUTF()).because(new String(receive(in), UTF_8));
        }
        byte[] piece = new byte[length];
        in.readFully(piece);
        return piece;
    }

    @Override
    public List<TaskTable> tables() {
        return List.of(Json.MAPPER.readValue(ask(Call.of(Verb.TABLES, "", 0)), TaskTable[].class));
    }

    @Override
    public long newest(String task) {
        return Json.MAPPER.readValue(ask(Call.of(Verb.NEWEST, task, 0)), Long.class);
    }

    @Override
    public void requireRetained(String task, long from) {
        var _ = ask(Call.of(Verb.RETAINED, task, from));
    }

    @Override
    public Lines read(String task, Slice slice) {
        return open(new Call(Verb.READ, task, slice));
    }

    private byte[] ask(Call call) {
        try (Lines reply = open(call)) {
            return reply.next();
        }
    }

    private Lines open(Call call) {
        try {
            SocketChannel connection = SocketChannel.open(UnixDomainSocketAddress.of(socket));
            send(Acceptor.output(connection), Json.MAPPER.writeValueAsBytes(call));
            return new Reply(Acceptor.input(connection));
        } catch (IOException e) {
            throw lost(e);
        }
    }

    private static SqlFailure lost(IOException cause) {
        return SqlState.UNAVAILABLE.because("the node stopped sending results (" + cause + "); try again");
    }

    private record Reply(DataInputStream in) implements Lines {
        @Override
        public byte[] next() {
            try {
                return receive(in);
            } catch (IOException e) {
                throw lost(e);
            }
        }

        @Override
        public void close() {
            IOUtils.closeQuietly(in);
        }
    }
}
