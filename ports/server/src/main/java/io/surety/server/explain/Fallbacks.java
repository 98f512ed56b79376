package io.surety.server.explain;

import io.surety.query.manifest.Contract;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which ways of degrading a task's query and stream allow, beside those that its contract declares. */
final class Fallbacks {
    private Fallbacks() {}

    static List<String> of(TaskDefinition task, StreamDefinition stream) {
        if (task.alert() != null) {
            return List.of("none, since an alert is always exact");
        }
        Contract contract = task.contract();
        Contract.Fallback fallback = contract.fallback();
        double rankError = fallback == null ? contract.rankError() : fallback.rankError();
        double minCoverage = fallback == null ? 1 : fallback.minCoverage();
        List<String> lines = new ArrayList<>();
        String obstacle = againstRankError(task.plan(), stream);
        if (obstacle != null && task.canHoldQuantiles()) {
            lines.add(line("rank_error", rankError, null)
                    + " under overload only. The task WAITS FOR MISSING INPUT, since " + obstacle);
        } else {
            lines.add(line("rank_error", rankError > 0 ? rankError : null, obstacle));
        }
        lines.add(line("min_coverage", minCoverage < 1 ? minCoverage : null, againstWithholding(task.plan())));
        if (!stream.wallClock()) {
            lines.add("none applies while stream " + stream.name() + " has a manual clock");
        }
        return lines;
    }

    private static String line(String field, @Nullable Double declared, @Nullable String obstacle) {
        if (declared == null) {
            return field + (obstacle == null ? ": usable, but not declared" : ": not usable, since " + obstacle);
        }
        return field + " " + BigDecimal.valueOf(declared).stripTrailingZeros().toPlainString()
                + (obstacle == null ? ": usable" : ": declared, but CAN NEVER BE USED, since " + obstacle);
    }

    private static @Nullable String againstRankError(QueryPlan plan, StreamDefinition stream) {
        if (plan.globals().stream().noneMatch(GlobalAggregate::mayBeApproximate)) {
            return "only global quantiles of readings are approximated, and the query has none";
        }
        return plan.globals().stream()
                .filter(global -> !global.mayBeApproximate())
                .findFirst()
                .map(global -> "its global '" + global.name() + "' is always exact")
                .orElse(stream.maxRate() == 0 ? "stream " + stream.name() + " has no max_rate to prove a bound" : null);
    }

    private static @Nullable String againstWithholding(QueryPlan plan) {
        if (plan.rowsStandAlone()) {
            return null;
        }
        return plan.keyed() == null ? "the query has no rows by key" : "its rows depend on more than one partition";
    }
}
