package io.surety.kafka;

import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Transformation;

/** Takes records through real converters and transforms to a {@link Sink}, as Connect does. */
final class Worker {
    /** Named as Connect's private parts are. */
    record Task(
            Plugin<Converter> keyConverterPlugin,
            Plugin<Converter> valueConverterPlugin,
            AbstractConfig workerConfig) {}

    record Context(Task sinkTask) {}

    /** Another maker's converter. */
    static final class Other extends StringConverter {
        private final Function<byte[], SchemaAndValue> reading;

        Other(Function<byte[], SchemaAndValue> reading) {
            this.reading = reading;
        }

        @Override
        public SchemaAndValue toConnectData(String topic, byte[] value) {
            return value == null ? SchemaAndValue.NULL : reading.apply(value);
        }
    }

    private final Map<String, String> settings = new HashMap<>();
    private final Map<String, String> ofWorker = new HashMap<>();
    private final Map<String, Converter> converters = new HashMap<>();
    private final List<UnaryOperator<SinkRecord>> transforms = new ArrayList<>();

    /** Names and values in turn. */
    Worker set(String... pairs) {
        settings.putAll(mapOf(pairs));
        return this;
    }

    Worker setOnWorker(String... pairs) {
        ofWorker.putAll(mapOf(pairs));
        return this;
    }

    /** @param side key or value */
    Worker converter(String side, Function<byte[], SchemaAndValue> reading) {
        converters.put(side, new Other(reading));
        return set(side + ".converter", Other.class.getName());
    }

    /** One of Connect's own. */
    @SuppressWarnings("unchecked")
    Worker then(Class<?> type, String... pairs) {
        Transformation<SinkRecord> transform = (Transformation<SinkRecord>) Utils.newInstance(type);
        transform.configure(mapOf(pairs));
        mapOf(pairs).forEach((name, value) -> set("transforms.t" + transforms.size() + "." + name, value));
        return add(type.getName(), transform::apply);
    }

    /** Another maker's transform of values, which leaves no schema. */
    Worker thenOther(UnaryOperator<Object> change) {
        return add(
                "com.example.Reshape",
                old -> old.newRecord(
                        old.topic(), 0, old.keySchema(), old.key(), null, change.apply(old.value()), old.timestamp()));
    }

    Worker add(String type, UnaryOperator<SinkRecord> transform) {
        String name = "t" + transforms.size();
        settings.merge("transforms", name, (earlier, next) -> earlier + "," + next);
        transforms.add(transform);
        return set("transforms." + name + ".type", type);
    }

    Sink put(StreamSchema schema, String key, String value) {
        return putBytes(schema, Sink.bytes(key), Sink.bytes(value));
    }

    /** A record on which a converter or transform throws is a dead letter. */
    Sink putBytes(StreamSchema schema, byte[] key, byte[] value) {
        Task task = new Task(plugin("key"), plugin("value"), configOf(ofWorker));
        Sink sink = new Sink(schema, Wrapping.install(settings, new Context(task)));
        ConsumerRecord<byte[], byte[]> original = new ConsumerRecord<>("in", 0, 0, key, value);
        SinkRecord record;
        try {
            SchemaAndValue madeKey = task.keyConverterPlugin.get().toConnectData("in", original.headers(), key);
            SchemaAndValue made = task.valueConverterPlugin.get().toConnectData("in", original.headers(), value);
            record = new SinkRecord(
                    "in",
                    0,
                    madeKey.schema(),
                    madeKey.value(),
                    made.schema(),
                    made.value(),
                    0,
                    2000L,
                    TimestampType.CREATE_TIME);
            for (UnaryOperator<SinkRecord> transform : transforms) {
                record = transform.apply(record);
            }
        } catch (RuntimeException e) {
            sink.letters.add(e.toString());
            return sink;
        }
        return sink.put(new Converted(new Converted.Context(original), record));
    }

    private Plugin<Converter> plugin(String side) {
        String name = side + ".converter";
        Converter converter = converters.get(side);
        if (converter == null) {
            Map<String, String> source = settings.containsKey(name) ? settings : ofWorker;
            try {
                converter = Utils.newInstance(source.get(name), Converter.class);
            } catch (ClassNotFoundException e) {
                throw new IllegalArgumentException(e);
            }
            converter.configure(configOf(source).originalsWithPrefix(name + "."), side.equals("key"));
        }
        return Plugin.wrapInstance(converter, null, name);
    }

    private static AbstractConfig configOf(Map<String, String> values) {
        return new AbstractConfig(new ConfigDef(), values, false);
    }

    private static Map<String, String> mapOf(String... pairs) {
        Map<String, String> map = new HashMap<>();
        Stream.iterate(0, at -> at < pairs.length, at -> at + 2)
                .forEach(at -> map.put(pairs[at], pairs[at + 1].replace('\'', '"')));
        return map;
    }
}
