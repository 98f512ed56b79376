package io.surety.operators.rows;

import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Operator;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Readers compute a result's columns, and each only for the rows that it reads. So that a failure there is known to all,
 * every partition tries the same stages on its own rows, unless they cannot fail.
 */
public final class ProjectionCheck {
    private ProjectionCheck() {}

    /** The reader's stages that a partition must try on every row; often none. */
    public static List<Stage> stagesOf(QueryPlan plan) {
        return stagesOf(plan, WindowAggregation::keepsRows);
    }

    /** Whether 0.3.0 left its stages untried although they can fail. It took every COUNT(*) to be positive. */
    public static boolean wasWronglySkipped(QueryPlan plan) {
        return !stagesOf(plan).equals(stagesOf(plan, _ -> false));
    }

    private static List<Stage> stagesOf(QueryPlan plan, Predicate<WindowAggregation> mayCountNone) {
        if (!plan.rowsStandAlone()) {
            return List.of();
        }
        KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
        Gather.Branch branch = plan.gather().rows();
        KeyedPlan.Feed feed = keyed.feeds().get(branch.feed());
        WindowAggregation window = keyed.windows().get(feed.window());
        BitSet positive = mayCountNone.test(window) ? new BitSet() : positiveColumns(window);
        for (Stage stage : feed.stages()) {
            positive = positiveColumns(stage, positive);
        }
        for (Stage stage : branch.stages()) {
            if (mayFail((Stage.Select) stage, positive, plan)) {
                return branch.stages();
            }
            positive = positiveColumns(stage, positive);
        }
        return List.of();
    }

    private static boolean mayFail(Stage.Select select, BitSet positive, QueryPlan plan) {
        return Stream.concat(Stream.ofNullable(select.filter()), select.columns().stream())
                .anyMatch(value -> value.contains(part -> switch (part) {
                    case Call call -> mayFail(call, positive);
                    case Expression.Global global ->
                        plan.globals().get(global.index()).canFail();
                    default -> false;
                }));
    }

    private static boolean mayFail(Call call, BitSet positive) {
        return switch (call.operator()) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IN -> false;
            case AND, OR, NOT, IS_NULL, CASE, COALESCE -> false;
            case CAST -> !Numbers.isDouble(call.type());
            case DIVIDE ->
                !Numbers.isDouble(call.type()) || !isPositive(call.operands().getLast(), positive);
            default -> true;
        };
    }

    /** Whether a value is always a whole number of at least 1, as the COUNT(*) of a group with readings is. */
    private static boolean isPositive(Expression value, BitSet positive) {
        return switch (value) {
            case Input input -> positive.get(input.index());
            case Literal(Long number, String _, ColumnType type) ->
                type.equals(ColumnType.BIGINT) && number != null && number > 0;
            case Call call ->
                call.operator() == Operator.CAST && isPositive(call.operands().getFirst(), positive);
            default -> false;
        };
    }

    private static BitSet positiveColumns(WindowAggregation window) {
        int first = window.keyPositions().size() + window.valueGroups().size();
        return columnsWhere(first, window.aggregates(), WindowAggregate.COUNT_ALL::equals);
    }

    private static BitSet positiveColumns(Stage stage, BitSet before) {
        return switch (stage) {
            case Stage.Select select -> columnsWhere(0, select.columns(), value -> isPositive(value, before));
            case Stage.Regroup regroup ->
                columnsWhere(
                        regroup.keyCount(),
                        regroup.aggregates(),
                        aggregate -> aggregate.kind() == WindowAggregate.Kind.COUNT && before.get(aggregate.column()));
            case Stage.Top _ -> before;
        };
    }

    private static <T> BitSet columnsWhere(int first, List<T> columns, Predicate<T> test) {
        BitSet found = new BitSet();
        for (int index = 0; index < columns.size(); index++) {
            found.set(first + index, test.test(columns.get(index)));
        }
        return found;
    }
}
