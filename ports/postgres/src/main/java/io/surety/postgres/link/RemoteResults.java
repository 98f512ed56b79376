package io.surety.postgres.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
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
import java.util.function.LongFunction;
import org.apache.commons.io.IOUtils;

/**
 * A {@link ResultSource} in another process of the same build. Each call has a connection of its own, and begins with
 * the pass by which the node knows whose session it is for. Its reply is pieces with their lengths, where a length of -1 announces a failure.
 */
public record RemoteResults(Path socket, long pass) implements ResultSource {
    private static final int FAILED = -1;

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    sealed interface Call {}

    record Tables() implements Call {}

    record Find(SqlTable table) implements Call {}

    record Retained(Task task, long from) implements Call {}

    record Read(Task task, Slice slice) implements Call {}

    /** The other end. */
    public static void serve(ServerSocketChannel socket, LongFunction<ResultSource> sources) {
        Acceptor.start("postgres-results", socket, (in, out) -> {
            try {
                long pass = in.readLong();
                Call call = Json.MAPPER.readValue(receive(in), Call.class);
                answer(call, sources.apply(pass), in, out);
            } catch (SqlFailure failure) {
                out.writeInt(FAILED);
                out.writeUTF(failure.state().name());
                send(out, failure.detail().getBytes(UTF_8));
            }
        });
    }

    private static void answer(Call call, ResultSource source, DataInputStream in, DataOutputStream out)
            throws IOException {
        switch (call) {
            case Tables _ -> send(out, Json.MAPPER.writeValueAsBytes(source.tables()));
            case Find(SqlTable table) -> send(out, Json.MAPPER.writeValueAsBytes(source.find(table)));
            case Retained(Task task, long from) -> {
                source.requireRetained(task, from);
                send(out, new byte[0]);
            }
            case Read(Task task, Slice slice) -> {
                try (Lines lines = source.read(task, slice)) {
                    // That ends a write which a scan has stopped reading.
                    lines.whenDropped(() -> IOUtils.closeQuietly(in));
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
    public List<SqlTable> tables() {
        return List.of(Json.MAPPER.readValue(ask(new Tables()), SqlTable[].class));
    }

    @Override
    public Task find(SqlTable table) {
        return Json.MAPPER.readValue(ask(new Find(table)), Task.class);
    }

    @Override
    public void requireRetained(Task task, long from) {
        var _ = ask(new Retained(task, from));
    }

    @Override
    public Lines read(Task task, Slice slice) {
        return open(new Read(task, slice));
    }

    private byte[] ask(Call call) {
        try (Lines reply = open(call)) {
            return reply.next();
        }
    }

    private Lines open(Call call) {
        try {
            SocketChannel connection = SocketChannel.open(UnixDomainSocketAddress.of(socket));
            DataOutputStream out = Acceptor.output(connection);
            out.writeLong(pass);
            send(out, Json.MAPPER.writeValueAsBytes(call));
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
