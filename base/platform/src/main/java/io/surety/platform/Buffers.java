package io.surety.platform;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A loop's working memory, one object of each class. Its tasks take turns, so one set serves them all, and stays in the
 * processor's cache. No task may rely on what another left there.
 */
public final class Buffers {
    private final Map<Class<?>, Object> byType = new LinkedHashMap<>();

    public <T> T of(Class<T> type, Supplier<T> create) {
        return type.cast(byType.computeIfAbsent(type, _ -> create.get()));
    }
}
