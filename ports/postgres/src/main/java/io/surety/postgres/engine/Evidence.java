package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** What is known of a query's times beyond its plan. */
interface Evidence {
    /** Most queries need none. */
    Evidence NONE = new Evidence() {};

    default List<Box> picked(Picks.Kind kind, String type) {
        return UNCLEAR;
    }

    /** Of a call that counts rows. */
    default Optional<Frames.Frame> frame(JsonNode call) {
        return Optional.empty();
    }

    /** What a step kept of each key. */
    default Optional<List<Kept.Rows>> kept(Latest step) {
        return Optional.empty();
    }

    /** The times, in seconds, that a column with a mark of {@link Compared} had. */
    default Optional<DoubleSummaryStatistics> compared(int mark) {
        return Optional.empty();
    }

    default boolean hasRun() {
        return false;
    }

    /** The least text that was picked. */
    default Optional<String> pickedText(Picks.Kind kind) {
        return Optional.empty();
    }

    /** The times that a term takes, if it rises with its columns. */
    default List<Box> values(Function<Formula, JsonNode> term) {
        return UNCLEAR;
    }

    /** The times at which a condition holds. */
    default List<Box> passing(Function<Formula, JsonNode> condition) {
        return UNCLEAR;
    }
}
