package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.Spaces;
import io.surety.protocol.SuretyException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * JSON as firmware prints it. A value that is not valid, such as a failed sensor's `nan`, stays in the tree as a flaw,
 * and spoils only the rows that read it. Nothing is guessed of it. Damage to the structure spoils the whole text.
 *
 * <p>It holds the tree of the last text that it parsed, in arrays that the next uses again. A node is an index into them.
 */
final class DeviceJson {
    /** The node that is found where there is none. */
    static final int MISSING = 0;

    private enum Kind {
        MISSING,
        OBJECT,
        ARRAY,
        /** A string or a number, which stays as it was written, for the same rules as in any other text. */
        TEXT,
        NULL,
        TRUE,
        FALSE,
        INVALID,
        TWICE
    }

    private static final int MAX_SEARCHED_MEMBERS = 16;
    private static final int MAX_INDEX_DIGITS = 9;

    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            // The default pool is one queue for all threads.
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    /** Half a surrogate pair, which is no text. */
    private static final String FLAW_MARK = "\uDFFE";

    /** A string on one line, a bare word in a value's place, or the gap where a member has no value. */
    private static final Pattern SCALAR = Pattern.compile("\"(?:[^\"\\\\\\n]++|\\\\.)*+(\")?"
            + "|(?<=[:,\\[])\\s*+[^\\s\"',:{}\\[\\]]++(?=\\s*+[,}\\]])"
            + "|(?<=:)\\s*+(?=[,}])");

    private static final Pattern VALID_SCALAR =
            Pattern.compile("\"(?:[^\"\\\\\\x00-\\x1F]++|\\\\[\"\\\\/bfnrt]|\\\\u\\p{XDigit}{4})*+\""
                    + "|\\s*+(?:true|false|null|-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][-+]?\\d++)?)");

    private Kind[] kinds = {Kind.MISSING};
    /** Of a text, where it is in {@link #chars}. Of an object or array, where its nodes are in {@link #children}. */
    private int[] starts = {0};

    private int[] ends = {0};
    private String[] names = {""};
    private int[] children = {0};
    /** The children of the objects and arrays that have not ended yet. */
    private int[] pending = {0};

    private char[] chars = new char[64];
    private final Map<Integer, Map<String, Integer>> membersOfLarge = new HashMap<>();
    private int nodeCount;
    private int childCount;
    private int pendingCount;
    private int charCount;

    /** Gives an array of what the text holds, which is any number of objects, or arrays of them. */
    int parse(byte[] text) {
        try {
            return documents(JSON.createParser(ObjectReadContext.empty(), text));
        } catch (JacksonException first) {
            try {
                // The parser cannot read on after a bad value.
                String marked = SCALAR.matcher(Decoding.message(text)).replaceAll(DeviceJson::markIfFlawed);
                return documents(JSON.createParser(ObjectReadContext.empty(), marked));
            } catch (JacksonException _) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST, "the payload is not valid JSON: " + first.getOriginalMessage());
            }
        }
    }

    private static String markIfFlawed(MatchResult scalar) {
        String text = scalar.group();
        boolean cutShort = text.startsWith("\"") && scalar.group(1) == null;
        return cutShort || VALID_SCALAR.matcher(text).matches()
                ? Matcher.quoteReplacement(text)
                : '"' + FLAW_MARK + '"';
    }

    private int documents(JsonParser parser) {
        nodeCount = 1;
        childCount = pendingCount = charCount = 0;
        membersOfLarge.clear();
        try (parser) {
            return readItems(parser, null);
        }
    }

    /** The parser limits the depth. */
    private int read(JsonParser parser, JsonToken token) {
        return switch (token) {
            case START_OBJECT -> readMembers(parser);
            case START_ARRAY -> readItems(parser, JsonToken.END_ARRAY);
            case VALUE_NULL -> add(Kind.NULL);
            case VALUE_TRUE -> add(Kind.TRUE);
            case VALUE_FALSE -> add(Kind.FALSE);
            default -> readText(parser);
        };
    }

    private int readItems(JsonParser parser, @Nullable JsonToken end) {
        int first = pendingCount;
        for (JsonToken token; (token = parser.nextToken()) != end; ) {
            int item = read(parser, token);
            pending[pendingCount++] = item;
        }
        return adopt(add(Kind.ARRAY), first);
    }

    private int readMembers(JsonParser parser) {
        int first = pendingCount;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            int member = read(parser, parser.nextToken());
            names[member] = name;
            pending[pendingCount++] = member;
        }
        return adopt(add(Kind.OBJECT), first);
    }

    private int adopt(int parent, int first) {
        boolean named = kinds[parent] == Kind.OBJECT;
        Map<String, Integer> byName = named && pendingCount - first > MAX_SEARCHED_MEMBERS
                ? membersOfLarge.computeIfAbsent(parent, _ -> new HashMap<>())
                : null;
        starts[parent] = ends[parent] = childCount;
        for (int at = first; at < pendingCount; at++) {
            int child = pending[at];
            int earlier = named ? at(parent, names[child]) : MISSING;
            if (earlier == MISSING) {
                children[ends[parent]++] = child;
            } else if (!same(earlier, child)) {
                kinds[earlier] = Kind.TWICE;
            }
            if (byName != null) {
                byName.putIfAbsent(names[child], child);
            }
        }
        childCount = ends[parent];
        pendingCount = first;
        return parent;
    }

    private int readText(JsonParser parser) {
        char[] text = parser.getStringCharacters();
        int offset = parser.getStringOffset();
        int length = parser.getStringLength();
        if (length == 1 && text[offset] == FLAW_MARK.charAt(0)) {
            return add(Kind.INVALID);
        } else if (charCount + length > chars.length) {
            chars = Arrays.copyOf(chars, 2 * (charCount + length));
        }
        System.arraycopy(text, offset, chars, charCount, length);
        int node = add(Kind.TEXT);
        starts[node] = charCount;
        charCount += length;
        ends[node] = charCount;
        return node;
    }

    private int add(Kind kind) {
        if (nodeCount == kinds.length) {
            int capacity = Math.max(16, 2 * nodeCount);
            kinds = Arrays.copyOf(kinds, capacity);
            starts = Arrays.copyOf(starts, capacity);
            ends = Arrays.copyOf(ends, capacity);
            names = Arrays.copyOf(names, capacity);
            children = Arrays.copyOf(children, capacity);
            pending = Arrays.copyOf(pending, capacity);
        }
        kinds[nodeCount] = kind;
        return nodeCount++;
    }

    private boolean same(int one, int other) {
        if (kinds[one] != kinds[other] || size(one) != size(other)) {
            return false;
        }
        for (int index = 0; index < size(one); index++) {
            int child = child(one, index);
            if (!same(child, isArray(one) ? child(other, index) : at(other, names[child]))) {
                return false;
            }
        }
        return !isText(one) || Arrays.equals(chars, starts[one], ends[one], chars, starts[other], ends[other]);
    }

    boolean isText(int node) {
        return kinds[node] == Kind.TEXT;
    }

    boolean isArray(int node) {
        return kinds[node] == Kind.ARRAY;
    }

    boolean isObject(int node) {
        return kinds[node] == Kind.OBJECT;
    }

    boolean isNull(int node) {
        return kinds[node] == Kind.NULL;
    }

    boolean isAbsent(int node) {
        return node == MISSING || isNull(node);
    }

    /** What is wrong with a value, if it is a flaw. */
    @Nullable
    String flawOf(int node) {
        if (kinds[node] == Kind.INVALID) {
            return "is not valid JSON";
        }
        return kinds[node] == Kind.TWICE ? "is given twice, with different values" : null;
    }

    /** How many members or items it has. */
    int size(int node) {
        return isArray(node) || isObject(node) ? ends[node] - starts[node] : 0;
    }

    int child(int node, int index) {
        return index >= 0 && index < size(node) ? children[starts[node] + index] : MISSING;
    }

    String nameOf(int member) {
        return names[member];
    }

    /** Those of all texts. */
    char[] chars() {
        return chars;
    }

    /** Where a text starts, without its outer spaces. */
    int from(int text) {
        return Spaces.skipSpaces(chars, starts[text], to(text));
    }

    int to(int text) {
        return Spaces.trimSpaces(chars, starts[text], ends[text]);
    }

    int at(int node, JsonPointer pointer) {
        int found = node;
        for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
            found = at(found, rest.getMatchingProperty());
        }
        return found;
    }

    /** A step that meets a flaw finds that, so a damaged reading is not taken for a status. */
    int at(int node, String step) {
        if (!isObject(node)) {
            return flawOf(node) != null ? node : child(node, indexOf(step));
        } else if (size(node) > MAX_SEARCHED_MEMBERS) {
            return Objects.requireNonNull(membersOfLarge.get(node)).getOrDefault(step, MISSING);
        }
        for (int at = starts[node]; at < ends[node]; at++) {
            String name = names[children[at]];
            if (name.hashCode() == step.hashCode() && name.equals(step)) {
                return children[at];
            }
        }
        return MISSING;
    }

    /** The index that a pointer's step stands for, or -1. */
    static int indexOf(String step) {
        int length = step.length();
        int index = length == 0 || length > MAX_INDEX_DIGITS || (length > 1 && step.charAt(0) == '0') ? -1 : 0;
        for (int at = 0; at < length && index >= 0; at++) {
            char digit = (char) (step.charAt(at) - '0');
            index = digit <= 9 ? 10 * index + digit : -1;
        }
        return index;
    }
}
