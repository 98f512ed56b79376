package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.Converter;

/** Puts an {@link ExactConverter} before each of a task's converters that can lose something. */
final class Wrapping {
    private Wrapping() {}

    /**
     * Returns the connector's settings, with the converters that it really has. They may be its worker's, or be named by an
     * alias. Throws if this version of Connect or Java does not allow it.
     */
    static Map<String, String> install(Map<String, String> given, Object context) {
        Map<String, String> settings = new HashMap<>(given);
        for (String side : List.of("key", "value")) {
            String name = side + ".converter";
            if (!given.containsKey(name) || needsWrapping(settings, name)) {
                try {
                    wrap(fieldOf(context, "sinkTask"), side, settings);
                } catch (ReflectiveOperationException | RuntimeException e) {
                    throw new ConnectException(
                            ("the sink cannot keep its %s from changing numbers and nulls here. Set that to the full name"
                                            + " of ByteArrayConverter or StringConverter, or to %s, with your own class in"
                                            + " %1$s.%s")
                                    .formatted(name, ExactConverter.class.getName(), ExactConverter.INNER),
                            e);
                }
            }
        }
        return settings;
    }

    private static boolean needsWrapping(Map<String, String> settings, String name) {
        return !ExactConverter.isNamed(settings, name)
                && Parsing.of(settings, name).kind() != Parsing.Kind.PLAIN;
    }

    private static void wrap(Object task, String side, Map<String, String> settings)
            throws ReflectiveOperationException {
        String name = side + ".converter";
        Supplier<?> plugin = (Supplier<?>) fieldOf(task, side + "ConverterPlugin");
        Converter inner = (Converter) plugin.get();
        if (!settings.containsKey(name)) {
            // Connect ignores a connector's settings for a converter that it does not name.
            settings.keySet().removeIf(key -> key.startsWith(name + "."));
            ((AbstractConfig) fieldOf(task, "workerConfig"))
                    .originalsWithPrefix(name + ".", false)
                    .forEach((key, value) -> settings.put(key, String.valueOf(value)));
        }
        settings.put(name, inner.getClass().getName());
        if (needsWrapping(settings, name)) {
            Converter exact = new ExactConverter(
                    inner,
                    Parsing.of(settings, name),
                    side.equals("key"),
                    Stages.of(settings).transformed());
            Internals.field(plugin, "instance").set(plugin, exact);
            if (!exact.equals(plugin.get())) {
                throw new IllegalStateException("Connect still has the old converter");
            }
        }
    }
}
