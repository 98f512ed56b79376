package io.surety.sql.bind;

import io.surety.query.manifest.StreamDefinition;
import java.util.List;
import java.util.stream.Stream;

/** Adds to Calcite's messages what a mistake most likely was. It tells them apart only by their words. */
final class Hints {

    private static final int MOST_NAMES = 20;

    private Hints() {}

    static String ofSyntax(String reason) {
        return reason
                + (reason.matches("(?i)Encountered \"FOR\\b.*")
                        ? " (FOR SYSTEM_TIME follows a table's name, and comes before its alias)"
                        : " (a name that is an SQL keyword needs double quotes)");
    }

    /** @param quoted whether the query has a double quote where the mistake begins */
    static String ofValidation(String reason, boolean quoted, Catalog catalog) {
        if (reason.matches("(?i)Column 'window_end' not found.*")) {
            return reason + "; it comes from HOP, TUMBLE or a task, and a subquery must select it";
        } else if (reason.matches("(?i)Column 'window_start' not found.*")) {
            return reason + "; it comes from HOP or TUMBLE, and a task's rows have only window_end and window_time";
        } else if (quoted && reason.matches("Column '.*' not found.*")) {
            return reason + "; a text is written in single quotes";
        } else if (reason.matches("Column '.*' is ambiguous")) {
            return reason + "; put its side's name before it, or join USING it";
        } else if (reason.matches("Unknown identifier '.*'")) {
            return reason + "; a DESCRIPTOR names a stream's time column, or a task's window_time";
        } else if (reason.matches("Object '.*' not found")) {
            return reason + "; the streams, tables and tasks are: " + namesIn(catalog);
        }
        return reason;
    }

    private static String namesIn(Catalog catalog) {
        List<String> names = Stream.concat(
                        catalog.streams().stream().map(StreamDefinition::name), catalog.taskNames().stream())
                .toList();
        return names.isEmpty()
                ? "none"
                : String.join(", ", names.subList(0, Math.min(names.size(), MOST_NAMES)))
                        + (names.size() > MOST_NAMES ? ", ..." : "");
    }
}
