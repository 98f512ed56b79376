package io.surety.kafka;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** The way to parts of Connect that are not in its API. */
final class Internals {
    interface Use<T> {
        T make() throws ReflectiveOperationException;
    }

    private Internals() {}

    /** Null, after a warning of what is lost, if this version of Connect lacks the parts. */
    static <T> @Nullable T orWarn(String loss, Use<T> use) {
        try {
            return use.make();
        } catch (ReflectiveOperationException | RuntimeException e) {
            System.getLogger(Internals.class.getName())
                    .log(System.Logger.Level.WARNING, "On this version of Connect, " + loss + ": " + e);
            return null;
        }
    }

    static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    static Field field(Object owner, String name) throws NoSuchFieldException {
        for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getName().equals(name)) {
                    field.setAccessible(true);
                    return field;
                }
            }
        }
        throw new NoSuchFieldException(name);
    }
}
