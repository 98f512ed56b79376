package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Turns bytes into text. A byte-order mark names the encoding, if there is one. */
public final class Decoding {
    /** Stands for bytes that are not text. It is half a surrogate pair, so no text that was sent looks the same. */
    private static final char NOT_TEXT = '\uDFFF';

    /** What other decoders put for such bytes. */
    private static final char REPLACEMENT = '\uFFFD';

    private Decoding() {}

    /** A whole document in UTF-8, such as a manifest. It is refused if any byte is not text. */
    public static String document(InputStream in) throws IOException {
        try {
            return open(in, StandardCharsets.UTF_8, CodingErrorAction.REPORT).readAllAsString();
        } catch (CharacterCodingException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the text is not valid UTF-8: save it in that encoding");
        }
    }

    /** Bytes that are not text are marked, so that they spoil only their own field. */
    static Reader rows(InputStream in, Charset charset) throws IOException {
        return open(in, charset, CodingErrorAction.REPLACE);
    }

    /** The same for a short text in UTF-8. */
    static String message(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        if (mayHaveLostBytes(text)) {
            CharBuffer marked = CharBuffer.allocate(bytes.length);
            decoder(StandardCharsets.UTF_8, CodingErrorAction.REPLACE).decode(ByteBuffer.wrap(bytes), marked, true);
            text = marked.flip().toString();
        }
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    /** For text that was decoded here. */
    static boolean lostBytes(String text) {
        return text.codePoints().anyMatch(code -> code == NOT_TEXT);
    }

    /** For text that something else has decoded, in which keys that differed may have become the same. */
    public static boolean mayHaveLostBytes(String text) {
        return text.indexOf(REPLACEMENT) >= 0;
    }

    /** Text that was decoded here, in a form that can be written out. */
    static String writable(String text) {
        return text.indexOf(NOT_TEXT) < 0
                ? text
                : text.codePoints()
                        .map(code -> code == NOT_TEXT ? REPLACEMENT : code)
                        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                        .toString();
    }

    private static CharsetDecoder decoder(Charset charset, CodingErrorAction onBadBytes) {
        return charset.newDecoder()
                .replaceWith(String.valueOf(NOT_TEXT))
                .onMalformedInput(onBadBytes)
                .onUnmappableCharacter(onBadBytes);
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
                marked, decoder(marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : charset, onBadBytes));
    }
}
