package io.surety.operators.rows;

import io.surety.operators.expression.Numbers;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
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
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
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

    /** Passes the keys of a result's rows that are in withheld partitions. For a plan whose rows stand alone. */
    static Predicate<Row> withheld(QueryPlan plan, List<HashRange> withheld) {

        Gather.Branch branch = plan.gather().rows();
        KeyedPlan.Feed feed = Objects.requireNonNull(plan.keyed()).feeds().get(branch.feed());
        ColumnType type = feed.columns().get(feed.routingColumn());
        int column = feed.routingColumn();
        for (Stage stage : branch.stages()) {
            column = ((Stage.Select) stage).columns().indexOf(new Expression.Input(column, type));
        }
        ToLongFunction<Row> hash = hashOf(column, type);
        return key -> withheld.stream().anyMatch(keys -> keys.contains(hash.applyAsLong(key)));
    }

    /** Those of a feed's rows whose routing column hashes into a range. */
    static SortedRows within(KeyedPlan.Feed feed, HashRange share, SortedRows rows) {
        if (share.equals(HashRange.ALL)) {
            return rows;
        }
        Vector routing = rows.column(feed.routingColumn());
        return rows.where(index -> share.contains(
                routing.isText() ? Routing.hashOf(routing.texts()[index]) : Routing.hashOf(routing.numbers()[index])));
    }

    private static ToLongFunction<Row> hashOf(int column, ColumnType type) {
        return type.kind() == ColumnType.Kind.VARCHAR
                ? row -> Routing.hashOf(row.text(column))
                : row -> Routing.hashOf(row.number(column));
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
