package io.surety.postgres.engine;

import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One statement, in a form that patterns can be matched against safely.
 *
 * @param code in lower case, with single spaces and no comments. Between quotes of either kind it has only an index.
 * @param quoted the texts and names that those indexes stand for
 */
public record SqlText(String code, List<String> quoted) {
    private static final Pattern TOKEN = Pattern.compile(
            String.join(
                    "|",
                    "(?<space>\\s++|--[^\\n\\r]*+)",
                    "(?<comment>/\\*)",
                    "[eE]'(?<escaped>(?:[^'\\\\]|''|\\\\.)*+)'",
                    "'(?<text>(?:[^']|'')*+)'",
                    "\"(?<name>(?:[^\"]|\"\")*+)\"",
                    "(?<tag>\\$(?:[a-zA-Z_]\\w*+)?\\$)(?<raw>.*?)\\k<tag>",
                    "(?<open>['\"]|\\$(?!\\d))",
                    "[\\p{L}_][\\p{L}\\w$]*+",
                    "."),
            Pattern.DOTALL);
    private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
    private static final Pattern INDEX = Pattern.compile("(['\"])(\\d+)\\1");
    static final Pattern PARAMETER = Pattern.compile("(?<![\\w$])\\$([1-9]\\d{0,4})\\b");

    private static final Pattern LISTED_PARAMETER = Pattern.compile(
            "((?:\\b(?:select|distinct|select all)|,)[ (]*+|\\bdistinct on ?\\([^()]*+\\)[ (]*+)(\\$\\d++)"
                    + "(?= ?(?:[,)]|$|(?:from|where|union|except|intersect|order|group|limit|offset)\\b))");

    /** The statements in some SQL, without empty ones. */
    public static List<SqlText> split(String sql) {
        List<String> quoted = new ArrayList<>();
        StringBuilder code = new StringBuilder();
        Matcher token = TOKEN.matcher(sql);
        for (int at = 0; token.find(at); ) {
            boolean comment = token.group("comment") != null;
            at = comment ? endOfComment(sql, at) : token.end();
            code.append(comment || token.group("space") != null ? " " : codeOf(token, quoted));
        }
        return Stream.of(code.toString().replaceAll(" +", " ").split(";"))
                .filter(part -> !part.isBlank())
                .map(part -> new SqlText(part.strip(), quoted))
                .toList();
    }

    /** At most one statement. */
    public static SqlText of(String sql) {
        List<SqlText> all = split(sql);
        if (all.size() > 1) {
            throw SqlState.SYNTAX.because("only one statement can be prepared at a time");
        }
        return all.isEmpty() ? new SqlText("", List.of()) : all.getFirst();
    }

    private static int endOfComment(String sql, int start) {
        Matcher edge = COMMENT_EDGE.matcher(sql).region(start, sql.length());
        for (int depth = 0; edge.find(); ) {
            depth += edge.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return edge.end();
            }
        }
        throw SqlState.SYNTAX.because("a comment is not closed");
    }

    private static String codeOf(Matcher token, List<String> quoted) {
        String quote = token.group("name") == null ? "'" : "\"";
        String doubled = token.group(token.group("name") == null ? "text" : "name");
        if (token.group("open") != null) {
            throw SqlState.SYNTAX.because("the " + token.group() + " at character " + token.end() + " is not closed");
        } else if (doubled != null) {
            quoted.add(doubled.replace(quote + quote, quote));
        } else if (token.group("raw") != null) {
            quoted.add(token.group("raw"));
        } else if (token.group("escaped") != null) {
            quoted.add(unescape(token.group("escaped")));
        } else {
            return token.group().toLowerCase(Locale.ROOT);
        }
        return quote + (quoted.size() - 1) + quote;
    }

    private static String unescape(String text) {
        try {
            return text.replaceAll("(\\\\.)|'(')", "$1$2").translateEscapes();
        } catch (IllegalArgumentException _) {
            throw SqlState.NOT_SUPPORTED.because("an escape in E'" + text + "' is not supported");
        }
    }

    public int parameterCount() {
        return PARAMETER
                .matcher(code)
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .max()
                .orElse(0);
    }

    /** With these constants in place of $1 and the rest. */
    public SqlText bound(List<String> constants) {
        long bytes = PARAMETER
                .matcher(code)
                .results()
                .mapToLong(found ->
                        constants.get(Integer.parseInt(found.group(1)) - 1).length())
                .sum();
        if (bytes > 4L * Request.MAX_BYTES) {
            throw SqlState.TOO_LARGE.because("the statement is too long with its parameters");
        }
        String marked = code.matches("(?s)[( ]*+(select|with)\\b.*")
                ? LISTED_PARAMETER.matcher(code).replaceAll("$1 " + Names.PARAMETER + "($2)")
                : code;
        return new SqlText(marked, quoted)
                .replace(PARAMETER, parameter -> " " + constants.get(Integer.parseInt(parameter.substring(1)) - 1));
    }

    /** With some SQL in place of each match in its code. */
    SqlText replace(Pattern pattern, UnaryOperator<String> sql) {
        String[] parts = pattern.splitWithDelimiters(code, -1);
        return of(IntStream.range(0, parts.length)
                .mapToObj(at -> at % 2 == 0 ? spell(parts[at]) : sql.apply(parts[at]))
                .collect(Collectors.joining()));
    }

    /** Some of its code as SQL. */
    String spell(String part) {
        return INDEX.matcher(part).replaceAll(index -> {
            String quote = index.group(1);
            return Matcher.quoteReplacement(quote + plain(index.group()).replace(quote, quote + quote) + quote);
        });
    }

    /** Some of its code with what is quoted there, and no quotes. */
    public String plain(String part) {
        return INDEX.matcher(part)
                .replaceAll(index -> Matcher.quoteReplacement(quoted.get(Integer.parseInt(index.group(2)))));
    }

    /** Roughly, the heap that it takes. */
    public int bytes() {
        return 2 * code.length()
                + quoted.stream().mapToInt(text -> 48 + 2 * text.length()).sum();
    }
}
