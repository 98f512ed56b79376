package io.surety.sql.manifest;

import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A task's contract, retention and start in a manifest. */
public final class ContractFields {
    private static final Duration LONGEST = Duration.ofDays(366);

    private static final long YEAR_0 = -62_167_219_200L;
    private static final long YEAR_10000 = 253_402_300_800L;

    private ContractFields() {}

    public static long retainMs(Entry retain) {
        return retain.durationMs(1000, LONGEST, Duration.ofHours(1));
    }

    /** A task's first window_end, or null. */
    public static @Nullable Long from(Entry from) {
        return from.isPresent() ? Long.valueOf(from.wholeNumber(YEAR_0, YEAR_10000)) : null;
    }

    public static int revision(Entry revision) {
        return revision.isPresent() ? (int) revision.wholeNumber(1, Integer.MAX_VALUE) : 1;
    }

    public static Contract read(Entry contract) {
        contract.withFields("quality", "ceiling", "fallback", "priority");
        double rankError = rankError(contract.get("quality"));
        Entry priority = contract.get("priority");
        return new Contract(
                rankError,
                contract.get("ceiling").durationMs(1, LONGEST),
                fallback(contract.get("fallback"), rankError),
                priority.isPresent() ? (int) priority.wholeNumber(Integer.MIN_VALUE, Integer.MAX_VALUE) : 0,
                contract.get("fallback").get("inherit").flag());
    }

    public static void write(Contract contract, ObjectNode out) {
        if (contract.rankError() == 0) {
            out.put("quality", "exact");
        } else {
            out.putObject("quality").put("rank_error", contract.rankError());
        }
        out.put("ceiling", Durations.format(contract.ceilingMs()));
        Contract.Fallback fallback = contract.fallback();
        if (fallback != null) {
            out.putObject("fallback")
                    .put("rank_error", fallback.rankError())
                    .put("min_coverage", fallback.minCoverage());
        }
        if (contract.inherits()) {
            out.withObjectProperty("fallback").put("inherit", true);
        }
        out.put("priority", contract.priority());
    }

    /** Refuses a ceiling that asks for an answer before the slide closes, unless such an answer can be proven. */
    public static void checkCanBeMet(TaskDefinition task, StreamDefinition stream, Entry ceiling) {
        Contract contract = task.contract();
        if (contract.ceilingMs() > stream.schema().latenessMs()) {
            return;
        }
        String need = task.lackToAnswerEarly(stream);
        if (need != null) {
            throw ceiling.error("can never be met: " + Durations.format(contract.ceilingMs())
                    + " is no longer than the lateness of stream " + stream.name() + " ("
                    + Durations.format(stream.schema().latenessMs()) + "), and an answer before the slide closes needs "
                    + need);
        }
    }

    private static double rankError(Entry quality) {
        if (quality.node().isObject()) {
            return quality.withFields("rank_error").get("rank_error").fraction();
        }
        if (quality.isPresent() && !quality.node().asString("").equals("exact")) {
            throw quality.error("must be exact, or a mapping such as {rank_error: 0.001}");
        }
        return 0;
    }

    private static Contract.@Nullable Fallback fallback(Entry fallback, double declaredError) {
        if (!fallback.isPresent()) {
            return null;
        }
        Entry error =
                fallback.withFields("rank_error", "min_coverage", "inherit").get("rank_error");
        Entry coverage = fallback.get("min_coverage");
        if (!error.isPresent() && !coverage.isPresent()) {
            if (fallback.get("inherit").isPresent()) {
                return null;
            }
            throw fallback.error("needs a rank_error, a min_coverage or both");
        }
        if (error.isPresent() && error.fraction() < declaredError) {
            throw error.error("must be at least the quality's own rank_error");
        }
        return new Contract.Fallback(
                error.isPresent() ? error.fraction() : declaredError, coverage.isPresent() ? coverage.fraction() : 1);
    }
}
