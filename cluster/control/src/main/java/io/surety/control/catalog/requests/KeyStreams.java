package io.surety.control.catalog.requests;

import io.surety.api.TokenScope;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.OwnKeys;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Works out which streams a token's key belongs to, where nobody has said. See journal/decisions/whose-key.md. */
final class KeyStreams {
    /** By stream or table, its first key column. */
    private final Map<String, String> columns = new TreeMap<>();

    /** By stream, table or task, the streams whose key its rows have. */
    private final Map<String, Set<String>> keyedBy = new TreeMap<>();

    KeyStreams(ClusterMap map) {
        for (StreamEntry stream : map.streams()) {
            if (stream.definition().derivation() == null) {
                columns.put(stream.name(), OwnKeys.firstKeyColumnOf(stream.definition()));
                keyedBy.put(stream.name(), Set.of(stream.name()));
            }
        }
        OwnKeys keys = new OwnKeys(map);
        map.tasks().forEach(task -> keyedBy.merge(task.name(), keys.streamsOf(task.name()), KeyStreams::both));
    }

    /** Two columns of one name may still mean different things, so a pattern must leave no choice. */
    List<String> ofNew(TokenScope scope) {
        Set<String> named = namedBy(scope);
        Set<String> alike = withKeysLike(named, reachedBy(scope, _ -> true));
        if (columnsOf(named).size() > 1 || alike.size() != Math.max(1, named.size())) {
            String choices = alike.stream()
                    .map(stream -> stream + (columns.containsKey(stream) ? " (" + columns.get(stream) + ")" : ""))
                    .collect(Collectors.joining(", "));
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "it is not clear whose key " + scope.key() + " is. Name the streams and tables that have it in"
                            + " their first key column, with key_of or --key-of"
                            + (choices.isEmpty() ? "" : ". It could be of " + choices));
        }
        return List.copyOf(alike);
    }

    /**
     * For a token that an earlier release made. It cannot be refused, so columns of one name are taken to mean the same.
     *
     * @param later names that are known to be younger than the token
     * @return none if it could be the key of different columns
     */
    List<String> ofStored(TokenScope scope, Set<String> later) {
        Set<String> named = namedBy(scope);
        Set<String> alike = withKeysLike(named, reachedBy(scope, name -> !later.contains(name)));
        return named.isEmpty() && columnsOf(alike).size() > 1 ? List.of() : List.copyOf(alike);
    }

    /** By whole names. A stream to send to need not exist yet. */
    private Set<String> namedBy(TokenScope scope) {
        Set<String> named = new TreeSet<>();
        scope.read().forEach(name -> named.addAll(keyedBy.getOrDefault(name, Set.of())));
        scope.ingest().stream().filter(name -> !name.contains("*")).forEach(named::add);
        return named;
    }

    /** Patterns that match nothing could come to match any stream, or a task of it. */
    private Set<String> reachedBy(TokenScope scope, Predicate<String> counts) {
        Set<String> then = new TreeSet<>();
        Set<String> now = new TreeSet<>(namedBy(scope));
        keyedBy.forEach((name, streams) -> {
            if (scope.reads(name) || (columns.containsKey(name) && scope.sends(name))) {
                (counts.test(name) ? then : now).addAll(streams);
            }
        });
        return !then.isEmpty() ? then : !now.isEmpty() ? now : new TreeSet<>(columns.keySet());
    }

    /** The named streams, and those others whose key column has the same name. With none named, all the others. */
    private Set<String> withKeysLike(Set<String> named, Set<String> others) {
        Set<String> wanted = columnsOf(named);
        Set<String> alike = new TreeSet<>(named);
        others.stream()
                .filter(stream -> named.isEmpty() || wanted.contains(columns.get(stream)))
                .forEach(alike::add);
        return alike;
    }

    private Set<String> columnsOf(Set<String> streams) {
        return streams.stream().map(columns::get).filter(Objects::nonNull).collect(Collectors.toSet());
    }

    /** A task may have a stream's name. */
    private static Set<String> both(Set<String> one, Set<String> other) {
        Set<String> all = new TreeSet<>(one);
        all.addAll(other);
        return all;
    }
}
