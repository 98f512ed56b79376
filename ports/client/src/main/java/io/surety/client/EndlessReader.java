package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;

/**
 * The text of a reply whose own lines say when it is over, so that to reach its end is a failure. A proxy may end a reply
 * cleanly when its node dies, even within a line.
 */
final class EndlessReader extends Reader {
    private final Reader text;
    private final Runnable onText;

    EndlessReader(InputStream body) {
        this(body, () -> {});
    }

    EndlessReader(InputStream body, Runnable onText) {
        this.onText = onText;
        this.text = new InputStreamReader(body, UTF_8);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        if (count < 0) {
            throw new EOFException("the reply was cut short");
        }
        onText.run();
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
