package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Turns bytes into text. A byte-order mark names the encoding, if there is one. */
public final class Decoding {
    private Decoding() {}

    /** A whole document in UTF-8, such as a manifest. It is refused if any byte is not text. */
    public static String document(InputStream in) throws IOException {
        try {
            return open(in, StandardCharsets.UTF_8, CodingErrorAction.REPORT).readAllAsString();
        } catch (CharacterCodingException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the text is not valid UTF-8: save it in that encoding");
        }
    }

    /** Bytes that are not text become U+FFFD, so that they spoil only their own field. */
    static Reader rows(InputStream in, Charset charset) throws IOException {
        return open(in, charset, CodingErrorAction.REPLACE);
    }

    private static Reader open(InputStream in, Charset charset, CodingErrorAction onBadBytes) throws IOException {
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(in)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        return new InputStreamReader(
                marked,
                (marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : charset)
                        .newDecoder()
                        .onMalformedInput(onBadBytes)
                        .onUnmappableCharacter(onBadBytes));
    }
}
