package io.surety.cli.ingest;

import io.surety.protocol.SuretyException;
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

    Pipe(InputStream text) {
        super(text);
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
