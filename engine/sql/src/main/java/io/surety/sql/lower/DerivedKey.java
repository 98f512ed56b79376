package io.surety.sql.lower;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Frame;
import io.surety.sql.bind.GlobalValue;
import io.surety.sql.bind.Origin;
import io.surety.sql.bind.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a derived stream's key among its origin's columns: those that are grouped by, and the texts, which blocks hold
 * only in keys. The first is the one that keeps the most groupings within partitions.
 */
final class DerivedKey {
    /** A row that is not grouped again must stay at one partition while its values change, as must readings that are followed in order. */
    private final List<Integer> mustLead = new ArrayList<>();

    private final List<Integer> grouped = new ArrayList<>();
    private final List<Integer> others = new ArrayList<>();

    private DerivedKey() {}

    static List<Integer> of(BoundQuery query) {
        Frame frame = query.result().frame();
        DerivedKey key = new DerivedKey();
        Stream.concat(
                        Stream.of(query.result().source()),
                        query.globals().stream().map(GlobalValue::groups))
                .filter(source -> source.frame().equals(frame))
                .distinct()
                .forEach(key::add);
        return key.among(frame.origin());
    }

    private void add(Source source) {
        switch (source) {
            case Source.Groups groups
            when groups.followsOrder() ->
                mustLead.addAll(
                        groups.keys().isEmpty()
                                ? List.of(Vertices.spreadColumnOf(groups.frame().origin()))
                                : indexesOf(groups.keys().stream()));
            case Source.Groups groups
            when groups.input() instanceof Source.Readings ->
                grouped.addAll(indexesOf(groups.keys().stream().filter(Input.class::isInstance)));
            case Source.Groups groups
            when groups.input() instanceof Source.Rows rows -> {
                // A number that is no key may change with every slide, and would then make new keys without end.
                grouped.addAll(indexesOf(groups.keys().stream()
                        .filter(key -> rows.keys().contains(key)
                                || (key instanceof Input && key.type().equals(ColumnType.VARCHAR)))));
                others.addAll(indexesOf(rows.keys().stream()));
            }
            case Source.Groups groups -> add(groups.input());
            case Source.First first -> add(first.input());
            case Source.Rows rows -> mustLead.addAll(indexesOf(rows.keys().stream()));
            case Source.Readings _, Source.OneRow _ -> {}
        }
    }

    private List<Integer> among(Origin origin) {
        List<Integer> leading = grouped.isEmpty()
                ? List.of(Vertices.spreadColumnOf(origin))
                : grouped.stream()
                        .sorted(Comparator.comparingInt(column -> -Collections.frequency(grouped, column)))
                        .toList();
        List<Column> columns = origin.columns();
        List<Integer> texts = IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).type().equals(ColumnType.VARCHAR))
                .boxed()
                .toList();
        return Stream.of(mustLead, leading, others, texts)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static List<Integer> indexesOf(Stream<Expression> columns) {
        return columns.map(column -> ((Input) column).index()).toList();
    }
}
