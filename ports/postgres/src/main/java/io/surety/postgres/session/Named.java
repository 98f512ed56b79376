package io.surety.postgres.session;

import io.surety.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** A session's statements or portals, each with the share of memory that it holds. */
final class Named<T> {
    private static final int ENTRY_BYTES = 512;

    private final Semaphore bytes;
    private final SqlState missing;
    private final String kind;
    private final Map<String, T> items = new HashMap<>();
    private final Map<String, Integer> held = new HashMap<>();

    Named(Semaphore bytes, SqlState missing, String kind) {
        this.bytes = bytes;
        this.missing = missing;
        this.kind = kind;
    }

    /** Only the one with no name can be replaced. */
    void put(String name, T item, int itemBytes) {
        if (!name.isEmpty() && items.containsKey(name)) {
            throw SqlState.NAME_TAKEN.because(kind + " \"" + name + "\" already exists");
        }
        remove(name);
        charge(name, ENTRY_BYTES + 2 * name.length() + itemBytes);
        items.put(name, item);
    }

    void charge(String name, int more) {
        if (!bytes.tryAcquire(more)) {
            throw SqlState.OUT_OF_MEMORY.because(
                    "a node holds " + Sessions.HELD_MIB + " MiB of statements and unsent answers: ask for less");
        }
        held.merge(name, more, Integer::sum);
    }

    void refund(String name, int less) {
        held.merge(name, -less, Integer::sum);
        bytes.release(less);
    }

    T get(String name) {
        T item = items.get(name);
        if (item == null) {
            throw missing.because(kind + " \"" + name + "\" does not exist");
        }
        return item;
    }

    void remove(String name) {
        items.remove(name);
        bytes.release(Objects.requireNonNullElse(held.remove(name), 0));
    }

    void clear() {
        List.copyOf(held.keySet()).forEach(this::remove);
    }
}
