package io.surety.query.graph;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When an alert's keys fire and clear, and the columns of the {@link FlatRows} that it works on. Those of its query end
 * with the two conditions. Those of its state end with {@code since}, which is null unless the key fires, and then three numbers.
 *
 * @param task with the revision, its owner. No two share a state.
 * @param width how many keys and columns come before those
 * @param forSlides a key fires once its count passes this
 */
public record AlertRule(
        String task,
        int revision,
        long slideSeconds,
        long offsetSeconds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LocalCalendar calendar,
        int keys,
        int width,
        long forSlides,
        long clearForSlides,
        long forgetSeconds) {
    public static final Column SINCE = new Column("since", ColumnType.BIGINT);

    public Schedule schedule() {
        return calendar == null ? Schedule.every(slideSeconds, offsetSeconds) : Schedule.of(calendar);
    }

    /** The columns of its state, given those of its query. */
    public List<Column> stateOver(List<Column> query) {
        List<Column> since = FlatRows.columnsOf("", List.of(SINCE));
        return Stream.of(
                        query.subList(0, whenColumn()),
                        since.subList(FlatRows.valueOf(0), since.size()),
                        Stream.of("count", "last row", "revision")
                                .map(name -> new Column(name, ColumnType.BIGINT))
                                .toList())
                .flatMap(List::stream)
                .toList();
    }

    /** As for the next two, the flag follows it. */
    public int whenColumn() {
        return FlatRows.valueOf(width);
    }

    public int clearColumn() {
        return FlatRows.valueOf(width + 1);
    }

    public int sinceColumn() {
        return FlatRows.valueOf(width);
    }

    /** Of the results that tell towards firing, or towards clearing if the key fires. */
    public int countColumn() {
        return sinceColumn() + 2;
    }

    public int lastRowColumn() {
        return sinceColumn() + 3;
    }

    public int revisionColumn() {
        return sinceColumn() + 4;
    }
}
