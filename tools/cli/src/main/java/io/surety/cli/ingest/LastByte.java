package io.surety.cli.ingest;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Sees whether a text ends with a line end. */
final class LastByte extends FilterInputStream {
    /** Not counting the zeros of UTF-16. */
    private int last = '\n';

    LastByte(InputStream text) {
        super(text);
    }

    boolean endsLine() {
        return last == '\n' || last == '\r';
    }

    @Override
    public int read() throws IOException {
        int next = in.read();
        last = next > 0 ? next : last;
        return next;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = in.read(into, offset, length);
        for (int at = offset + Math.max(0, count - 2); at < offset + count; at++) {
            last = into[at] != 0 ? into[at] : last;
        }
        return count;
    }
}
