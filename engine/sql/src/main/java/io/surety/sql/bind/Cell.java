package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.graph.FlatRows;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column as SQL sees it, in terms of an {@link Origin}'s columns, which are never null. Its nulls all have the same value,
 * so to group by these columns is to group by it.
 *
 * @param flag false where it is null. The value itself if it is null where it is empty, and null if it never is.
 * @param groupable whether readings may be grouped by it, which makes it a key
 * @param coded whether it is a stream's, and holds its nulls in {@link io.surety.protocol.NullCodes}
 */
public record Cell(Input value, @Nullable Input flag, boolean groupable, boolean coded) {
    Cell(Input value, @Nullable Input flag, boolean groupable) {
        this(value, flag, groupable, false);
    }

    /** Of {@link FlatRows}. */
    static Cell flat(int column, ColumnType type, boolean nullable) {
        return new Cell(
                new Input(FlatRows.valueOf(column), type),
                nullable ? new Input(FlatRows.flagOf(column), ColumnType.BOOLEAN) : null,
                true);
    }

    Expression expression() {
        if (coded) {
            return Expression.Call.of(Operator.DECODE, value.type(), value);
        }
        return Expression.when(
                value.equals(flag)
                        ? Terms.compare(Operator.NOT_EQUAL, value, new Expression.Literal(null, "", ColumnType.VARCHAR))
                        : flag,
                value);
    }

    public List<Input> inputs() {
        return flag == null || flag.equals(value) ? List.of(value) : List.of(value, flag);
    }

    /** As a join's right side, after so many columns. */
    Cell joined(int width, boolean outer) {
        Input whenMissing = outer ? new Input(width + FlatRows.PRESENT, ColumnType.BOOLEAN) : null;
        return new Cell(
                new Input(width + value.index(), value.type()),
                flag == null ? whenMissing : new Input(width + flag.index(), flag.type()),
                groupable);
    }
}
