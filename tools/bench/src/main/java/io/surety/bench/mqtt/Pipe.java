package io.surety.bench.mqtt;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Numbered requests and replies between a benchmark and one of its child processes. Any thread may write. */
final class Pipe {
    enum Kind {
        PLAN,
        RECONNECT,
        PUBLISH,
        DONE,
        FAILED
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Letter(Kind kind, long id, byte[] body) {}

    private final DataInputStream in;
    private final DataOutputStream out;

    Pipe(InputStream in, OutputStream out) {
        this.in = new DataInputStream(new BufferedInputStream(in));
        this.out = new DataOutputStream(new BufferedOutputStream(out));
    }

    boolean hasLetter() throws IOException {
        return in.available() > 0;
    }

    /** Throws {@link java.io.EOFException} once the other process has ended. */
    Letter read() throws IOException {
        return new Letter(Kind.valueOf(in.readUTF()), in.readLong(), in.readNBytes(in.readInt()));
    }

    synchronized void write(Kind kind, long id, byte[] body) {
        try {
            out.writeUTF(kind.name());
            out.writeLong(id);
            out.writeInt(body.length);
            out.write(body);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
