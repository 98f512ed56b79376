package io.surety.operators.rows;

import io.surety.operators.expression.Numbers;
import io.surety.operators.stage.Row;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.KeyedPlan;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;

/** Picks the rows that a subscriber asks for: one by its key, or a share by their hashes. */
final class RowKeys {
    private RowKeys() {}

    /** Passes the row with this key, or every row if there is no key. */
    static Predicate<Row> matching(List<Column> columns, List<String> parts) {
        if (parts.isEmpty()) {
            return _ -> true;
        }
        if (parts.size() != columns.size()) {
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
        return row -> row.key(key.width()).equals(key);
    }

    /** Passes the rows of a feed whose routing column hashes into a range. */
    static Predicate<Row> within(KeyedPlan.Feed feed, HashRange share) {
        if (share.equals(HashRange.ALL)) {
            return _ -> true;
        }
        int column = feed.routingColumn();
        return feed.columns().get(column).kind() == ColumnType.Kind.VARCHAR
                ? row -> share.contains(Routing.hashOf(row.text(column)))
                : row -> share.contains(Routing.hashOf(row.number(column)));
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
