package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.ALL;
import static io.surety.postgres.engine.PlanFilters.UNCLEAR;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Finds the ranges that a plan does not show, once the query has run: from what it picked, and by trying its terms on times. */
final class Trials implements Evidence {
    /** From a time, on both sides: every second nearby, and ever fewer for 168 years. */
    private static final String TRY = """
            select %s(s) from (select s, to_timestamp(s) as %s from (
              select %d + i * step as s from range(-2048, 2049) r(i), unnest([1, 60, 3600, 86400, 2592000]) u(step)))
            where %s""";

    /** One for each step, and one to see that nothing moves. */
    private static final int ROUNDS = 6;

    private static final long CENTURY_SECONDS = 36_525L * 86_400;

    private final Sandbox sandbox;
    private final Picks picks;
    private final Frames frames;
    private final Compared compared;
    private final Kept kept;
    private final Reading reading;
    private final Map<JsonNode, List<Box>> known = new HashMap<>();

    private interface Trial {
        List<Box> of(String sql, Formula formula) throws SQLException;
    }

    Trials(Sandbox sandbox, Picks picks, Frames frames, Compared compared, Kept kept, Reading reading) {
        this.sandbox = sandbox;
        this.picks = picks;
        this.frames = frames;
        this.compared = compared;
        this.kept = kept;
        this.reading = reading;
    }

    @Override
    public List<Box> picked(Picks.Kind kind, String type) {
        return picks.earliest(kind, type).map(Trials::from).orElse(ALL);
    }

    @Override
    public Optional<Frames.Frame> frame(JsonNode call) {
        return frames.of(call);
    }

    @Override
    public Optional<List<Kept.Rows>> kept(Latest step) {
        return kept.by(step);
    }

    @Override
    public Optional<DoubleSummaryStatistics> compared(int mark) {
        return mark < 0 ? Optional.empty() : Optional.of(compared.secondsOf(mark));
    }

    @Override
    public boolean hasRun() {
        return true;
    }

    @Override
    public Optional<String> pickedText(Picks.Kind kind) {
        return picks.leastText(kind);
    }

    @Override
    public List<Box> values(Function<Formula, JsonNode> term) {
        return tried(
                term,
                (sql, _) -> number("select pg_seconds(" + sql + ")")
                        .map(Trials::from)
                        .orElse(ALL));
    }

    @Override
    public List<Box> passing(Function<Formula, JsonNode> condition) {
        return tried(condition, (sql, formula) -> {
            Optional<Long> first = edge("min", sql, Box.ALL.from());
            if (first.isEmpty()) {
                // What goes by how far apart two columns are may never hold while both are one time.
                return formula.variables() == 1 ? UNCLEAR : ALL;
            }
            return List.of(
                    Box.between(first.get(), edge("max", sql, Box.ALL.until()).orElse(Box.ALL.until())));
        });
    }

    static List<Box> from(double second) {
        return List.of(Box.between(Math.max(Box.UNCLEAR.from(), (long) second), Box.ALL.until()));
    }

    private List<Box> tried(Function<Formula, JsonNode> spelling, Trial trial) {
        Formula formula = new Formula();
        JsonNode term = spelling.apply(formula);
        return !formula.isWhole()
                ? UNCLEAR
                : known.computeIfAbsent(term, _ -> {
                    try {
                        return trial.of(Syntax.spell(term, sandbox), formula);
                    } catch (SQLException _) {
                        reading.requireGoing();
                        return UNCLEAR;
                    }
                });
    }

    /** The first or last second that passes. A condition that passes ever further off has no such end. */
    private Optional<Long> edge(String which, String condition, long open) throws SQLException {
        long at = reading.newest() / 3600 * 3600;
        for (int round = 0; round < ROUNDS; round++) {
            Optional<Long> found = number(TRY.formatted(which, Formula.VARIABLE, at, condition))
                    .map(Double::longValue);
            if (found.isEmpty() || found.get() == at) {
                return found;
            } else if (Math.abs(found.get() - at) > CENTURY_SECONDS) {
                break;
            }
            at = found.get();
        }
        return Optional.of(open);
    }

    private Optional<Double> number(String query) throws SQLException {
        reading.requireGoing();
        return sandbox.prepared(query, statement -> {
            try (ResultSet row = statement.executeQuery()) {
                row.next();
                return Optional.ofNullable((Number) row.getObject(1)).map(Number::doubleValue);
            }
        });
    }
}
