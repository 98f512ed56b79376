package io.surety.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a sink's converter, so that nothing is lost before the transforms: they get no default to fill in, and no
 * number that was cast. The task puts it there. Where Connect forbids that, a connector names it, and its own converter
 * in the setting {@code converter}.
 */
public final class ExactConverter implements Converter {
    static final String INNER = "converter";

    private record Wrapped(Converter inner, Mending mending) {}

    /** What is done for one kind of converter. It throws a {@link DataException} to make a dead letter. */
    interface Mending {
        SchemaAndValue of(String topic, byte[] bytes, Supplier<SchemaAndValue> converted);
    }

    private @Nullable Wrapped wrapped;

    public ExactConverter() {}

    /** @param transformed whether anything but the task sees what it gives */
    ExactConverter(Converter inner, Parsing parsing, boolean isKey, boolean transformed) {
        wrapped = wrap(inner, parsing, isKey, transformed);
    }

    private static Wrapped wrap(Converter inner, Parsing parsing, boolean isKey, boolean transformed) {
        return new Wrapped(
                inner,
                switch (parsing.kind()) {
                    case PLAIN -> (_, _, converted) -> converted.get();
                    case JSON ->
                        new ExactJson(
                                configured(inner.getClass().getName(), inner.getClass(), Map.of(), isKey),
                                parsing,
                                isKey,
                                transformed);
                    case UNKNOWN -> new OtherFormat(parsing, isKey, transformed);
                });
    }

    /** @param converter the name of a connector's setting */
    static boolean isNamed(Map<String, String> settings, String converter) {
        return settings.getOrDefault(converter, "").strip().equals(ExactConverter.class.getName());
    }

    @Override
    public void configure(Map<String, ?> given, boolean isKey) {
        Map<String, String> settings = new HashMap<>();
        given.forEach((name, value) -> settings.put(name, String.valueOf(value)));
        String type = settings.remove(INNER);
        if (type == null) {
            throw new ConfigException("ExactConverter needs the class that reads the records, in its setting " + INNER);
        }
        Converter inner = configured(type.strip(), ExactConverter.class, settings, isKey);
        // A converter cannot see whether its connector has transforms.
        wrapped = wrap(inner, Parsing.ofClass(inner.getClass().getName(), settings), isKey, true);
    }

    private static Converter configured(String type, Class<?> neighbour, Map<String, String> settings, boolean isKey) {
        try {
            Converter converter = Class.forName(type, true, neighbour.getClassLoader())
                    .asSubclass(Converter.class)
                    .getConstructor()
                    .newInstance();
            return within(converter, made -> {
                made.configure(settings, isKey);
                return made;
            });
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw new ConfigException(INNER, type, "it is no converter's class: " + e);
        }
    }

    /** Connect calls each plugin with that plugin's own class loader as the thread's. */
    private static <T> T within(Converter plugin, Function<Converter, T> call) {
        Thread thread = Thread.currentThread();
        ClassLoader outer = thread.getContextClassLoader();
        thread.setContextClassLoader(plugin.getClass().getClassLoader());
        try {
            return call.apply(plugin);
        } finally {
            thread.setContextClassLoader(outer);
        }
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte @Nullable [] bytes) {
        return toConnectData(topic, new RecordHeaders(), bytes);
    }

    @Override
    public SchemaAndValue toConnectData(String topic, Headers headers, byte @Nullable [] bytes) {
        Wrapped own = Objects.requireNonNull(wrapped);
        Supplier<SchemaAndValue> converted =
                () -> within(own.inner, inner -> inner.toConnectData(topic, headers, bytes));
        return bytes == null ? new Undefaulted().of(converted.get()) : own.mending.of(topic, bytes, converted);
    }

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
        throw new DataException("ExactConverter is only for sinks");
    }

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void close() throws IOException {
        if (wrapped != null) {
            wrapped.inner.close();
        }
    }
}
