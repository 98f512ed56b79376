package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Keeps names that differ only in case apart, since DuckDB would take them for one. */
final class Cases {
    private static final String MARK = "#case";

    /** The fields in which a query gives names. A common table's is its key. */
    private static final List<String> GIVING = List.of("alias", "column_name_alias", "key", "aliases");

    private static final List<String> USING = List.of("column_names", "using_columns", "relation_name", "table_name");

    /** One place where a name is written. */
    private record Mention(String name, Consumer<String> change) {}

    private Cases() {}

    /** @param columns by task, the names of its columns */
    static void separateIn(Syntax syntax, Map<String, List<String>> columns) {
        List<Mention> all =
                mentions(syntax, Stream.concat(GIVING.stream(), USING.stream()).toList());
        Set<String> written = namesOf(all);
        Set<String> given = namesOf(mentions(syntax, GIVING));
        Set<String> tasks = written.stream().filter(columns::containsKey).collect(Collectors.toSet());
        Set<String> fixed = tasks.stream()
                .flatMap(task -> columns.getOrDefault(task, List.of()).stream())
                .collect(Collectors.toSet());
        boolean hasStar = syntax.terms().stream().anyMatch(term -> Plans.is(term, "class", "STAR"));
        Map<String, String> renamed = new HashMap<>();
        Stream.concat(written.stream(), fixed.stream())
                .distinct()
                .collect(Collectors.groupingBy(name -> name.toLowerCase(Locale.ROOT)))
                .forEach((lower, spellings) -> {
                    List<String> seen = spellings.stream()
                            .filter(name -> fixed.contains(name) && (hasStar || written.contains(name)))
                            .toList();
                    if (seen.size() > 1) {
                        throw SqlState.NOT_SUPPORTED.because(
                                "the columns " + seen + " differ only in case: ask for them in separate queries");
                    }
                    // A name in lower case may be a catalog's column too, so it moves only for a task's.
                    spellings.stream()
                            .filter(name -> given.contains(name) && !fixed.contains(name) && !tasks.contains(name))
                            .filter(name -> name.equals(lower) ? !seen.isEmpty() : spellings.size() > 1)
                            .forEach(name -> renamed.put(name, name + MARK + renamed.size()));
                });
        all.forEach(mention -> mention.change.accept(renamed.getOrDefault(mention.name, mention.name)));
    }

    /** As it was written. */
    static String plain(String name) {
        return name.replaceAll(MARK + "\\d+", "");
    }

    private static Set<String> namesOf(List<Mention> mentions) {
        return mentions.stream().map(Mention::name).collect(Collectors.toSet());
    }

    private static List<Mention> mentions(Syntax syntax, List<String> fields) {
        return Plans.within(syntax.root())
                .flatMap(node -> fields.stream().flatMap(field -> mentions(node, field)))
                .toList();
    }

    private static Stream<Mention> mentions(JsonNode node, String field) {
        if (node.path(field) instanceof ArrayNode names) {
            return IntStream.range(0, names.size())
                    .mapToObj(at -> new Mention(names.path(at).asString(), name -> names.set(at, name)));
        }
        return text(node, field).isEmpty()
                ? Stream.empty()
                : Stream.of(new Mention(text(node, field), name -> ((ObjectNode) node).put(field, name)));
    }
}
