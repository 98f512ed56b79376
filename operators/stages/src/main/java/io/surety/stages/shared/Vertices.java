package io.surety.stages.shared;

import io.surety.protocol.SuretyException;
import io.surety.query.plan.Vertex;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** What runs at one part for the vertices of one kind, kept in line with the graph. */
public final class Vertices<V extends Vertex, H> {
    private final Map<V, H> running = new LinkedHashMap<>();
    private final Consumer<H> delete;

    public Vertices(Consumer<H> delete) {
        this.delete = delete;
    }

    /** Deletes what is no longer wanted, starts what is new, and updates all the rest. */
    public void follow(List<V> wanted, Function<V, H> start, BiConsumer<V, H> update) {
        Set<V> unwanted = new LinkedHashSet<>(running.keySet());
        wanted.forEach(unwanted::remove);
        unwanted.forEach(vertex -> delete.accept(Objects.requireNonNull(running.remove(vertex))));
        wanted.forEach(vertex -> update.accept(vertex, running.computeIfAbsent(vertex, start)));
    }

    /** Refuses one that does not run here. */
    public H get(V vertex) {
        H found = running.get(vertex);
        if (found == null) {
            throw SuretyException.unavailable(vertex + " is not known here");
        }
        return found;
    }

    public Collection<H> all() {
        return running.values();
    }

    public void deleteAll() {
        running.values().forEach(delete);
        running.clear();
    }
}
