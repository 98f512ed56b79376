package io.surety.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which of a record's own values its transforms may have brought to a column. */
final class Origins {
    private final Stages stages;
    private final List<OwnJson.Value> before;

    /** Null unless another maker's transform left JSON. */
    private final @Nullable List<OwnJson.Value> after;

    /** @param result what the transforms made of it, if anything */
    Origins(OwnJson own, byte @Nullable [] result, Stages stages) {
        OwnJson made = stages.foreign() ? OwnJson.of(result, Parsing.PLAIN) : null;
        this.stages = stages;
        this.before = own.values();
        this.after = made == null || made.hasMore() ? null : made.values();
    }

    Predicate<OwnJson.Value> of(String column) {
        Predicate<String> leadsThere = leadsTo(column);
        Predicate<OwnJson.Value> placed = value -> value.place().allFieldsAre(leadsThere);
        Predicate<OwnJson.Value> named = value -> leadsThere.test(value.place().field());
        if (after == null) {
            return stages.foreign() ? named : placed;
        }
        // No setting says what another maker's transform moves. So a column's value is traced to a field with its name
        // and that value or, if there is none, to any with either.
        Set<String> held = textsOf(after, placed);
        Set<String> untraced = untracedIn(column);
        return value -> named.test(value)
                ? held.contains(value.madeText()) || !untraced.isEmpty()
                : untraced.contains(value.madeText());
    }

    /** The values that another maker's transform gave a column, and that no field with its name had. */
    Set<String> untracedIn(String column) {
        if (after == null) {
            return Set.of();
        }
        Predicate<String> leadsThere = leadsTo(column);
        Set<String> untraced =
                new HashSet<>(textsOf(after, value -> value.place().allFieldsAre(leadsThere)));
        untraced.removeAll(
                textsOf(before, value -> leadsThere.test(value.place().field())));
        return untraced;
    }

    /** Whether another result of the transforms has the same values for a column. */
    boolean hasSame(String column, OwnJson other) {
        Predicate<OwnJson.Value> placed = value -> value.place().allFieldsAre(leadsTo(column));
        return after != null
                && after.stream()
                        .filter(placed)
                        .toList()
                        .equals(other.values().stream().filter(placed).toList());
    }

    private Predicate<String> leadsTo(String column) {
        Set<String> names = stages.sourcesOf(column);
        return name -> name.isEmpty() || names.contains(name) || names.contains(name.strip());
    }

    private static Set<String> textsOf(List<OwnJson.Value> values, Predicate<OwnJson.Value> chosen) {
        return values.stream().filter(chosen).map(OwnJson.Value::madeText).collect(Collectors.toSet());
    }
}
