package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A point at which the control state may have gone back: a start of the whole control group, or a removal from it.
 *
 * @param afterVersion the version that it went on from
 * @param safe the safe marks of the counts and rows at that version, by their owner's id
 * @param byRemoval whether an operator has declared that whatever came after that version is given up
 * @param decided by feed family, where the globals and results ended, if later ones may have been lost while nodes ran
 */
public record Resumption(
        Token token,
        long afterVersion,
        SortedMap<Long, Long> safe,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean byRemoval,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> decided) {
    private static final int KEPT_LATEST = 16;

    /** One that was stored in format 4 has no token. */
    public Resumption {
        token = Objects.requireNonNullElse(token, Token.NONE);
        decided = Objects.requireNonNullElseGet(decided, TreeMap::new);
    }

    public static Token lastOf(ClusterMap map) {
        return lastOf(map.resumptions());
    }

    public static Token lastOf(List<Resumption> history) {
        return history.isEmpty() ? Token.NONE : history.getLast().token;
    }

    /** The first of a map's that has been missed by someone who last saw the given one. */
    public static Optional<Resumption> following(Token seen, ClusterMap map) {
        return following(seen, map.resumptions());
    }

    private static Optional<Resumption> following(Token seen, List<Resumption> history) {
        return history.stream().filter(listed -> listed.wasMissedAt(seen)).findFirst();
    }

    /** Whether this is no part of the history that ends in the given one. */
    public boolean wasMissedAt(Token seen) {
        return token.number() >= seen.number() && !token.equals(seen);
    }

    /** Whether a map shows that its history has had no such resumption. */
    public static boolean isForeign(Token seen, ClusterMap map) {
        return seen.number() > lastOf(map).number()
                || following(seen, map)
                        .filter(next -> next.token.number() == seen.number())
                        .isPresent();
    }

    /** Whether a map's history lacks a version that someone has seen, after the given resumption. */
    public static boolean lacks(ClusterMap map, Token seen, long version) {
        return isForeign(seen, map)
                || givingUp(map.resumptions(), seen, version).isPresent();
    }

    /** The resumption that shows so, in a list that may be out of date. */
    public static Optional<Resumption> givingUp(List<Resumption> history, Token seen, long version) {
        return following(seen, history)
                .filter(next -> next.token.number() == seen.number() || version > next.afterVersion);
    }

    public Resumption withoutMarks() {
        return new Resumption(token, afterVersion, new TreeMap<>(), byRemoval, new TreeMap<>());
    }

    /** The latest, and for each node the first since it joined, which it is judged by however long it stays away. */
    static List<Resumption> stillNeeded(List<Resumption> all, List<Enrolment> enrolments) {
        return IntStream.range(0, all.size())
                .filter(place -> place >= all.size() - KEPT_LATEST
                        || enrolments.stream()
                                .anyMatch(enrolment -> enrolment.version() <= all.get(place).afterVersion
                                        && (place == 0 || enrolment.version() > all.get(place - 1).afterVersion)))
                .mapToObj(all::get)
                .toList();
    }
}
