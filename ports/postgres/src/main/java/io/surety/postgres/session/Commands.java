package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.engine.SqlText;
import io.surety.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The statements that are not queries: settings, and transactions, which have nothing to commit but settings. */
final class Commands {
    private static final Pattern SET =
            Pattern.compile("set (?:session |(local) )?(time zone|[\\w.\"]+)(?: to | ?= ?| )(.+)");
    private static final Set<String> QUERIES = Set.of("select", "with", "values", "table", "(");
    private static final Set<String> ENDINGS = Set.of("commit", "end", "rollback", "abort");

    private final Settings settings;
    private final Map<String, String> beforeLocal = new HashMap<>();
    /** The settings when the transaction began; null outside one. */
    private @Nullable Map<String, String> atBegin;

    private boolean failed;

    Commands(Settings settings) {
        this.settings = settings;
    }

    static String verb(SqlText statement) {
        return statement.code().replaceFirst("(?s)(\\w+|.).*", "$1");
    }

    static boolean isQuery(SqlText statement) {
        return QUERIES.contains(verb(statement));
    }

    /** A SHOW as the query that answers it, and any other statement as it is. */
    SqlText expand(SqlText statement) {
        if (!verb(statement).equals("show")) {
            return statement;
        }
        String name = object(statement);
        return SqlText.of(
                name.equals("all")
                        ? "select name, setting from pg_settings order by lower(name)"
                        : "select current_setting('%1$s') as \"%1$s\"".formatted(settings.spelling(name)));
    }

    /** What follows the verb. */
    static String object(SqlText statement) {
        return nameOf(statement.plain(statement.code().replaceFirst("\\w+ ?(prepare )?", "")));
    }

    private static String nameOf(String words) {
        return switch (words) {
            case "time zone" -> "TimeZone";
            case "transaction isolation level", "transaction", "characteristics" -> "transaction_isolation";
            case "names" -> "client_encoding";
            default -> words;
        };
    }

    /** As the protocol gives it: idle, in a transaction, or in one that has failed. */
    char status() {
        return atBegin == null ? 'I' : failed ? 'E' : 'T';
    }

    void noteFailure() {
        failed = atBegin != null;
    }

    void requireUsable(SqlText statement) {
        if (failed && !ENDINGS.contains(verb(statement))) {
            throw SqlState.FAILED_TRANSACTION.because(
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Returns the tag that says what was done. */
    String run(SqlText statement) {
        String verb = verb(statement);
        switch (verb) {
            case "begin", "start" -> atBegin = atBegin == null ? settings.all() : atBegin;
            case "commit", "end" -> verb = end(!failed);
            case "rollback", "abort" -> {
                failed = false;
                verb = statement.code().contains(" to ") ? "rollback" : end(false);
            }
            case "savepoint", "release", "unlisten" -> {}
            case "set" -> set(statement);
            case "reset", "discard" -> settings.reset(object(statement));
            case "insert", "update", "delete", "merge", "truncate", "create", "alter", "drop", "grant", "revoke" ->
                throw Database.readOnly();
            default ->
                throw SqlState.NOT_SUPPORTED.because("only SELECT is supported, and not "
                        + statement.plain(verb).toUpperCase(Locale.ROOT));
        }
        return verb.equals("start") ? "START TRANSACTION" : verb.toUpperCase(Locale.ROOT);
    }

    private String end(boolean commit) {
        settings.restore(commit || atBegin == null ? beforeLocal : atBegin);
        beforeLocal.clear();
        atBegin = null;
        failed = false;
        return commit ? "commit" : "rollback";
    }

    private void set(SqlText statement) {
        Matcher parts = SET.matcher(statement.code());
        if (!parts.matches()) {
            throw SqlState.SYNTAX.because("write SET name = value");
        }
        String name = settings.spelling(nameOf(statement.plain(parts.group(2))));
        if (parts.group(1) == null) {
            beforeLocal.remove(name);
        } else if (atBegin == null) {
            return;
        } else {
            beforeLocal.putIfAbsent(name, settings.get(name));
        }
        if (Set.of("default", "local").contains(parts.group(3))) {
            settings.reset(name);
        } else {
            settings.set(name, statement.plain(parts.group(3)));
        }
    }
}
