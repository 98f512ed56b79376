package io.surety.query.plan;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan names columns and globals by number. This checks that each is there, with the type that it is read as. */
public final class PlanCheck {
    private final List<ColumnType> globals = new ArrayList<>();
    private @Nullable String fault;

    private PlanCheck() {}

    /** What is wrong with a plan over readings of some columns, or null. */
    public static @Nullable String faultOf(QueryPlan plan, List<Column> readings) {
        PlanCheck check = new PlanCheck();
        check.overReadings(plan, readings.stream().map(Column::type).toList());
        check.overRows(plan);
        return check.fault;
    }

    private void overReadings(QueryPlan plan, List<ColumnType> columns) {
        var _ = new PlanRewrite(part -> checked(part, columns, true), part -> part).of(plan);
    }

    private void overRows(QueryPlan plan) {
        plan.globals().forEach(global -> globals.add(global.type()));
        KeyedPlan keyed = plan.keyed();
        List<KeyedPlan.Feed> feeds = keyed == null ? List.of() : keyed.feeds();
        for (Gather.Summary summary : plan.gather().summaries()) {
            globals.addAll(columnsOf(summary.branch(), feeds));
        }
        List<ColumnType> declared = Stream.concat(plan.gather().keys().stream(), plan.columns().stream())
                .map(Column::type)
                .toList();
        if (!columnsOf(plan.gather().rows(), feeds).equals(declared)) {
            fault = "its rows lack the columns that it declares";
        }
        plan.gather().shown().forEach(shown -> check(shown.value(), List.of()));
    }

    private List<ColumnType> columnsOf(Gather.Branch branch, List<KeyedPlan.Feed> feeds) {
        check(branch.guard(), List.of());
        List<ColumnType> columns = branch.feed() == Gather.NO_FEED
                ? List.of()
                : feeds.get(branch.feed()).columns();
        for (Stage stage : branch.stages()) {
            columns = after(stage, columns);
        }
        return columns;
    }

    private List<ColumnType> after(Stage stage, List<ColumnType> columns) {
        return switch (stage) {
            case Stage.Select select -> {
                check(select.filter(), columns);
                select.columns().forEach(column -> check(column, columns));
                yield select.columns().stream().map(Expression::type).toList();
            }
            case Stage.Regroup regroup ->
                Stream.concat(
                                columns.stream().limit(regroup.keyCount()),
                                regroup.aggregates().stream().map(Stage.Aggregate::type))
                        .toList();
            case Stage.Top _ -> columns;
        };
    }

    private void check(@Nullable Expression value, List<ColumnType> columns) {
        if (value != null) {
            var _ = value.rewrite(part -> checked(part, columns, false));
        }
    }

    /** A reading's column may also be taken as its bits, which are a BIGINT. */
    private Expression checked(Expression part, List<ColumnType> columns, boolean ofReadings) {
        if (part instanceof Expression.Input(int index, ColumnType type)
                && !has(columns, index, type)
                && !(ofReadings && index >= 0 && index < columns.size() && type.equals(ColumnType.BIGINT))) {
            fault = "it reads a column " + index + " of type " + type + ", which is not there";
        }
        if (part instanceof Expression.Global(int index, ColumnType type) && !has(globals, index, type)) {
            fault = "it reads a global " + index + " of type " + type + ", which is not there";
        }
        return part;
    }

    private static boolean has(List<ColumnType> types, int index, ColumnType type) {
        return index >= 0 && index < types.size() && types.get(index).equals(type);
    }
}
