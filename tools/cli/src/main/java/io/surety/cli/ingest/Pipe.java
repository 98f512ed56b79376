package io.surety.cli.ingest;

import io.surety.protocol.SuretyException;
import java.io.BufferedInputStream;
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

    Step passOn = () -> {};
    Idler idler = () -> false;

    private final Runnable resumed;
    private boolean waited = true;

    /** @param resumed runs when the first bytes have come, and the first after each wait, before they are parsed */
    Pipe(InputStream in, Runnable resumed) {
        super(in);
        this.resumed = resumed;
    }

    /** Its bytes, inflated if they are gzip. */
    InputStream text() throws IOException {
        BufferedInputStream raw = new BufferedInputStream(this, Source.BUFFER_BYTES);
        return Source.isGzipped(raw) ? new LiveGzip(raw) : raw;
    }

    @Override
    protected void beforeRead(int bytes) throws IOException {
        if (in.available() == 0) {
            waited = true;
            passRowsOn();
            boolean busy = true;
            while (busy && in.available() == 0) {
                busy = idler.idle();
            }
        }
    }

    @Override
    protected void afterRead(int bytes) {
        if (waited && bytes > 0) {
            waited = false;
            resumed.run();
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
