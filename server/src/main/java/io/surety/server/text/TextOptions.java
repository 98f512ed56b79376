package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read text that does not say so itself. The first four apply to CSV alone.
 *
 * @param charset of a file with no byte-order mark
 * @param columns names for the fields of a file with no header; empty if it has one
 * @param separator a space stands for any number of spaces
 * @param skipLines lines above the header
 * @param timeFormat a {@link java.time.format.DateTimeFormatter} pattern, in place of ISO 8601 and epoch numbers
 * @param timeZone in place of the stream's
 * @param constants text for the columns that the rows lack
 * @param autoSequence whether the sequence column is the line number, which is the same whenever the file is loaded
 * @param keepText whether chunks keep each row's text, to report refused rows with
 */
public record TextOptions(
        Charset charset,
        List<String> columns,
        char separator,
        int skipLines,
        boolean decimalComma,
        @Nullable String timeFormat,
        @Nullable ZoneId timeZone,
        Map<String, String> constants,
        boolean autoSequence,
        boolean keepText) {
    public static final TextOptions DEFAULTS =
            new TextOptions(StandardCharsets.UTF_8, List.of(), ',', 0, false, null, null, Map.of(), false, false);

    /** The separator that a person means by one character or its name. */
    public static char separator(String name) {
        return switch (name) {
            case "tab", "\\t" -> '\t';
            case "space" -> ' ';
            case "semicolon" -> ';';
            default -> {
                if (name.length() != 1 || "\"\r\n".contains(name)) {
                    throw new SuretyException(
                            ErrorCode.BAD_REQUEST,
                            "separator must be one character, or tab, space or semicolon, not '" + name + "'");
                }
                yield name.charAt(0);
            }
        };
    }
}
