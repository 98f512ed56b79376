package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Puts a task's newest time in place of the usual way to ask for it, which would read all results, twice. */
final class Newest {
    private static final Pattern NEWEST = Pattern.compile(
            "(?<=^|\\(|\\( )select max ?\\( ?window_end ?\\)(?: as [\\w\"]+)? from (?:public\\.|retained\\.)?([\\w\"]+)(?=$| ?\\))");
    private static final Pattern COMMON_TABLE =
            Pattern.compile("([\\w\"]++) ?(?:\\([^()]*+\\) ?)?as ?(?:not )?(?:materialized ?)?\\(");

    private Newest() {}

    static String spelledOutIn(SqlText query, Catalog catalog, Reading reads) {
        return NEWEST.matcher(query.code()).replaceAll(found -> {
            String task = query.plain(found.group(1));
            boolean isTask = catalog.table(task)
                            .filter(table -> table.kind() == SqlTable.Kind.TASK)
                            .isPresent()
                    && COMMON_TABLE
                            .matcher(query.code())
                            .results()
                            .noneMatch(common -> query.plain(common.group(1)).equalsIgnoreCase(task));
            if (!isTask) {
                return "$0";
            }
            OptionalLong newest = reads.newestWithRows(catalog.table(task).orElseThrow());
            // Only as a bare constant is it folded into a filter.
            boolean compared = query.code()
                    .substring(Math.max(0, found.start() - 12), found.start())
                    .matches(".*([=<>]|\\bbetween|\\band) ?\\( ?");
            String time = newest.isPresent() ? "to_timestamp(" + newest.getAsLong() + ")" : "null::timestamptz";
            return compared ? time : "$0 where window_end = " + time;
        });
    }
}
