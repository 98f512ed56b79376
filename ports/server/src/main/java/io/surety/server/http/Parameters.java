package io.surety.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request's query parameters, checked as they are read. Values stay encoded until then: %2C is no separator. */
final class Parameters {
    private static final Pattern AMPERSAND = Pattern.compile("&");
    private static final Pattern SHARE = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

    private final Map<String, List<String>> encoded = new LinkedHashMap<>();

    Parameters(String rawQuery, List<String> known) {
        AMPERSAND.splitAsStream(rawQuery).filter(pair -> !pair.isEmpty()).forEach(pair -> {
            String[] nameAndValue = pair.split("=", 2);
            // The command line's options have the same names, with dashes.
            String name = decode(nameAndValue[0]).replace('-', '_');
            if (!known.contains(name)) {
                throw bad("unknown parameter '" + name + "'; this call takes "
                        + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            encoded.computeIfAbsent(name, _ -> new ArrayList<>()).add(nameAndValue.length == 2 ? nameAndValue[1] : "");
        });
    }

    @Nullable
    String text(String name) {
        List<String> values = encoded.getOrDefault(name, List.of());
        if (values.size() > 1) {
            throw bad(name + " is given twice");
        }
        return values.isEmpty() ? null : decode(values.getFirst());
    }

    /** The values of a parameter that may be repeated or hold several, separated by commas. */
    List<String> list(String name) {
        return encoded.getOrDefault(name, List.of()).stream()
                .flatMap(value -> Arrays.stream(value.split(",", -1)))
                .map(Parameters::decode)
                .toList();
    }

    /** A whole number of at least {@code least}. One over {@code cap} means the same as the cap. */
    @Nullable
    Long number(String name, long least, long cap) {
        String text = text(name);
        try {
            if (text != null && Long.parseLong(text) < least) {
                throw bad(name + " must be at least " + least + ", not " + text);
            }
            return text == null ? null : Math.min(Long.parseLong(text), cap);
        } catch (NumberFormatException e) {
            throw bad(name + " must be a whole number, not '" + text + "'");
        }
    }

    /** One of some words, the first of which is the default. */
    String choice(String name, String... words) {
        String text = text(name);
        if (text != null && !List.of(words).contains(text)) {
            throw bad(name + " must be " + String.join(" or ", words) + ", not '" + text + "'");
        }
        return text == null ? words[0] : text;
    }

    /** I/N, as the Ith of N equal ranges of hashes. The default is all of them. */
    HashRange share(String name) {
        String text = Objects.requireNonNullElse(text(name), "0/1");
        Matcher share = SHARE.matcher(text);
        if (!share.matches() || Integer.parseInt(share.group(1)) >= Integer.parseInt(share.group(2))) {
            throw bad(name + " must be I/N, with 0 <= I < N < 1000000, not '" + text + "'");
        }
        return HashRange.ALL.part(Integer.parseInt(share.group(1)), Integer.parseInt(share.group(2)));
    }

    boolean flag(String name) {
        return "".equals(text(name)) || choice(name, "false", "true").equals("true");
    }

    /** In a path, a plus sign is itself. */
    static String decodeSegment(String raw) {
        return decode(raw.replace("+", "%2B"));
    }

    static String decode(String text) {
        try {
            return QueryStringDecoder.decodeComponent(text);
        } catch (IllegalArgumentException e) {
            throw bad("the URL is not validly encoded: " + e.getMessage());
        }
    }

    static SuretyException bad(String detail) {
        return new SuretyException(ErrorCode.BAD_REQUEST, detail);
    }
}
