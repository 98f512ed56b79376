package io.surety.cli.ingest;

import io.surety.protocol.SuretyException;
import io.surety.server.text.Gzip;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * An input that has its reader pass on the rows that it holds: before each wait, so that none goes late while the writer
 * pauses, and when reading breaks off, since they cannot be read again.
 */
final class Pipe extends ProxyInputStream {
    interface Step {
        void run() throws IOException, InterruptedException;
    }

    /** See {@link Load#idle}. */
    interface Idler {
        boolean idle() throws IOException;
    }

    /** How much longer gzip makes short lines, if each is a member. */
    private static final int MOST_GZIP_GROWTH = 8;

    Step passOn = () -> {};
    Idler idler = () -> false;

    Pipe(InputStream in) {
        super(in);
    }

    /** Its bytes, inflated if they are gzip. */
    InputStream text() throws IOException {
        BufferedInputStream raw = new BufferedInputStream(this, Source.BUFFER_BYTES);
        if (!Source.isGzipped(raw)) {
            return raw;
        }
        return new FilterInputStream(Gzip.inflate(raw)) {
            /** The inflater waits until it has all that is asked for, while the rows that it holds go late. */
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return in.read(into, offset, Math.min(length, 1 + raw.available() / MOST_GZIP_GROWTH));
            }
        };
    }

    @Override
    protected void beforeRead(int bytes) throws IOException {
        if (in.available() == 0) {
            passRowsOn();
            boolean busy = true;
            while (busy && in.available() == 0) {
                busy = idler.idle();
            }
        }
    }

    @Override
    public void close() throws IOException {
        super.close();
        passRowsOn();
    }

    private void passRowsOn() throws IOException {
        try {
            passOn.run();
        } catch (SuretyException refusal) {
            throw refusal;
        } catch (InterruptedException | RuntimeException e) {
            // A parser would take any other exception for a flaw in the text.
            throw new IOException(e);
        }
    }
}
