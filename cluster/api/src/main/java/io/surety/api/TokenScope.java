package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.query.manifest.Upstream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an issued token may do. The lists hold patterns that match whole names, with {@code *} as the only wildcard.
 *
 * @param key as text, the one value of the first key column that it is confined to
 * @param keyOf the streams and tables whose first key column that is; null if there is no key, or until the controller has
 *     fixed them, which it does from level 2
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record TokenScope(
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> read,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> ingest,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> apply,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String key,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> keyOf) {

    public TokenScope withKeyOf(List<String> streams) {
        return new TokenScope(read, ingest, apply, key, streams);
    }

    public boolean lacksKeyOf() {
        return key != null && keyOf == null;
    }

    /** The same scope, with the streams that its key may be sent to in place of patterns. */
    public TokenScope spelledOut() {
        return keyOf == null
                ? this
                : new TokenScope(read, keyOf.stream().filter(this::sends).toList(), apply, key, keyOf);
    }

    /** Whether a stream's key with its value is its own, if it has one. */
    public boolean hasKeyOf(String stream) {
        return keyOf == null || keyOf.contains(stream);
    }

    public boolean reads(String name) {
        return anyMatches(read, name);
    }

    public boolean sends(String name) {
        return anyMatches(ingest, name) && hasKeyOf(name);
    }

    public boolean applies(String name) {
        return anyMatches(apply, name);
    }

    /** Whether its holder may know of a name. */
    public boolean names(String name) {
        return reads(name) || sends(name) || applies(name);
    }

    /** Inner steps and one-off queries are nobody's by name. */
    private static boolean anyMatches(List<String> patterns, String name) {
        if (Upstream.isInner(name) || Upstream.namesAQuery(name)) {
            return false;
        }
        for (String pattern : patterns) {
            if (matches(pattern, name)) {
                return true;
            }
        }
        return false;
    }

    /** A regular expression with many stars could take for ever. */
    private static boolean matches(String pattern, String name) {
        if (pattern.indexOf('*') < 0) {
            return pattern.equals(name);
        }
        String[] parts = pattern.split("\\*", -1);
        int at = name.startsWith(parts[0]) ? parts[0].length() : -1;
        for (int part = 1; at >= 0 && part < parts.length - 1; part++) {
            int found = name.indexOf(parts[part], at);
            at = found < 0 ? -1 : found + parts[part].length();
        }
        return at >= 0 && name.substring(at).endsWith(parts[parts.length - 1]);
    }
}
