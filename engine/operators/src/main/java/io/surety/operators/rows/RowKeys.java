package io.surety.operators.rows;

import io.surety.operators.expression.Numbers;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Picks the rows that a subscriber asks for: some by their key, or a share by their hashes. */
final class RowKeys {
    private RowKeys() {}

    /** The leading key columns that a subscriber has given as text. */
    static Row prefixOf(List<Column> columns, List<String> parts) {
        if (parts.size() > columns.size()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "this task's key is " + columns.stream().map(Column::name).toList() + ", but the request gives "
                            + parts);
        }

        Row key = new Row(parts.size());
        for (int index = 0; index < parts.size(); index++) {
            Column column = columns.get(index);
            try {
                set(key, index, column, parts.get(index));
            } catch (NumberFormatException | ArithmeticException misfit) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST,
                        "key column " + column.name() + " is " + column.type() + ", which '" + parts.get(index)
                                + "' is not");
            }
        }
        return key;
    }

    /** Those of some rows, which are in key order, that start with a prefix. */
    static List<Row> startingWith(Row prefix, List<Row> sorted) {
        // Neither comparison ever finds a match, so each search ends at an edge of the run.
        int first = -Collections.binarySearch(sorted, prefix, (row, _) -> prefix.compareTo(row) > 0 ? -1 : 1) - 1;
        int end = -Collections.binarySearch(sorted, prefix, (row, _) -> prefix.compareTo(row) >= 0 ? -1 : 1) - 1;
        return sorted.subList(first, end);
    }

    /** Passes the keys of a result's rows that are in withheld partitions, or of silent homes. Unless those are all, the rows must stand alone. */
    static Predicate<Row> withheld(QueryPlan plan, List<HashRange> withheld, List<Set<Long>> silent) {
        if ((withheld.isEmpty() && silent.isEmpty()) || withheld.contains(HashRange.ALL)) {
            return _ -> !withheld.isEmpty();
        }
        Gather.Branch branch = plan.gather().rows();
        KeyedPlan.Feed feed = Objects.requireNonNull(plan.keyed()).feeds().get(branch.feed());
        ColumnType type = feed.columns().get(feed.routingColumn());
        int column = feed.routingColumn();
        for (Stage stage : branch.stages()) {
            // A derived stream's key may be shown as null, where it holds 0 or no text.
            Expression held = new Expression.Input(column, type);
            column = ((Stage.Select) stage)
                    .columns().stream()
                            .map(shown -> shown.equals(held) || shown.isOrIsNull(held))
                            .toList()
                            .indexOf(true);
        }
        ToLongFunction<Row> hash = hashOf(column, type);
        ToLongFunction<Row> home = homeOf(column, type);
        LongSet homes = new LongOpenHashSet();
        silent.forEach(homes::addAll);
        return key -> homes.contains(home.applyAsLong(key))
                || withheld.stream().anyMatch(keys -> keys.contains(hash.applyAsLong(key)));
    }

    /** Picks the rows of a feed whose routing column hashes into a range. */
    static Rows within(KeyedPlan.Feed feed, HashRange share, Rows rows) {
        if (share.equals(HashRange.ALL) || rows.isEmpty()) {
            return rows;
        }
        Vector homes = rows.column(feed.routingColumn());
        boolean text = feed.columns().get(feed.routingColumn()).kind() == ColumnType.Kind.VARCHAR;
        int[] picked = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < picked.length; row++) {
            long home = text ? Routing.digestOf(homes.hasValue(row) ? homes.texts()[row] : "") : homes.numberAt(row);
            picked[count] = row;
            count += share.contains(Routing.hashOf(home)) ? 1 : 0;
        }
        return count == picked.length ? rows : rows.select(picked, count);
    }

    private static ToLongFunction<Row> hashOf(int column, ColumnType type) {
        ToLongFunction<Row> home = homeOf(column, type);
        return row -> Routing.hashOf(home.applyAsLong(row));
    }

    /** As {@link io.surety.storage.block.Homes} names it, given the stream's first key column. */
    static ToLongFunction<Row> homeOf(int column, ColumnType type) {
        return type.kind() == ColumnType.Kind.VARCHAR
                ? row -> Routing.digestOf(row.isNull(column) ? "" : row.text(column))
                : row -> row.number(column);
    }

    private static void set(Row key, int index, Column column, String text) {
        switch (column.type().kind()) {
            case VARCHAR -> key.set(index, text);
            case BIGINT -> key.set(index, Long.parseLong(text));
            case DECIMAL ->
                key.set(
                        index,
                        new BigDecimal(text)
                                .scaleByPowerOfTen(column.type().scale())
                                .longValueExact());
            case TIMESTAMP ->
                key.set(index, new BigDecimal(text).scaleByPowerOfTen(3).longValueExact());
            case DOUBLE -> key.set(index, Numbers.bits(Double.parseDouble(text)));
            case BOOLEAN -> {
                int value = List.of("false", "true").indexOf(text);
                if (value < 0) {
                    throw new NumberFormatException(text);
                }
                key.set(index, value);
            }
        }
    }
}
