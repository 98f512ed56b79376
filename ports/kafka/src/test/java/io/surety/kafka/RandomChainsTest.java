package io.surety.kafka;

import static io.surety.kafka.ConversionTest.STREAM;
import static io.surety.kafka.ConversionTest.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.StreamSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.transforms.ExtractField;
import org.apache.kafka.connect.transforms.Flatten;
import org.apache.kafka.connect.transforms.HoistField;
import org.apache.kafka.connect.transforms.InsertField;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.junit.jupiter.api.Test;

/** Random records and schemas, behind random transforms that together leave each column as it was. */
class RandomChainsTest {
    private static final List<String> VALUES = List.of(
            "5",
            "7",
            "0",
            "-7",
            "300",
            "70000",
            "4294967297",
            "18446744073709551615",
            "'12'",
            "'a'",
            "2.5",
            "2.10",
            "1e3",
            "41.299999999999997",
            "true",
            "null",
            "[1]",
            "9007199254740993.0",
            "1152921504606846976");
    private static final List<String> TYPES =
            List.of("int8", "int16", "int32", "int64", "float", "double", "string", "boolean");

    @Test
    void aConvertedRecordSavesWhatItsOwnBytesWouldOrIsRefused() {
        int saved = 0;
        for (int seed = 0; seed < 4000; seed++) {
            saved += check(seed) ? 1 : 0;
        }
        assertThat(saved).as("records that were saved").isGreaterThan(1500);
    }

    private static boolean check(int seed) {
        Random random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
        StreamSchema stream = random.nextBoolean() ? STREAM : TABLE;
        List<String> rows = IntStream.range(0, 1 + random.nextInt(8) / 7)
                .mapToObj(row -> "{'ts':%d,'dev':%s,'load':%s,'other':%s}"
                        .formatted(
                                row,
                                random.nextBoolean() ? "'a'" : pick(VALUES, random),
                                pick(VALUES, random),
                                pick(VALUES, random)))
                .toList();
        Sink truth = new Sink(stream, Map.of()).put(ConversionTest.raw(null, Sink.bytes(String.join("\n", rows))));

        boolean schemas = random.nextBoolean();
        String schema = "{'type':'struct','fields':[{'field':'ts','type':'int64'},%s,%s,%s]}"
                .formatted(field("dev", random), field("load", random), field("other", random));
        String sent = rows.stream()
                .map(row -> schemas ? "{'schema':" + schema + ",'payload':" + row + "}" : row)
                .collect(Collectors.joining("\n"));
        Worker worker = schemas ? ConversionTest.withSchemas() : ConversionTest.json();
        int steps = random.nextInt(4);
        AtomicInteger calls = new AtomicInteger();
        if (steps > 0) {
            worker.add("com.example.Count", record -> {
                calls.incrementAndGet();
                return record;
            });
        }
        IntStream.range(0, steps).forEach(step -> addStep(worker, step, random));
        Sink sink = worker.put(stream, null, sent);

        String what = "seed " + seed + ": " + sent + " gave " + sink.letters;
        assertThat(calls.get()).as(what).isEqualTo(steps > 0 && rows.size() == 1 ? 1 : 0);
        // Only further lines, and a number that is spelt anew as a key, may be refused though their bytes are sound.
        boolean mayRefuse = rows.size() > 1
                ? schemas || steps > 0
                : steps > 0 && sink.letters.stream().anyMatch(why -> why.contains("quote it"));
        if (mayRefuse && sink.saved.isEmpty()) {
            assertThat(sink.letters).as(what).hasSize(1);
        } else {
            assertThat(sink.saved).as(what).isEqualTo(truth.saved);
            assertThat(sink.letters).as(what).hasSameSizeAs(truth.letters);
        }
        return !sink.saved.isEmpty();
    }

    private static String field(String name, Random random) {
        String type = pick(TYPES, random);
        String fallback = type.equals("string") ? "'a'" : type.equals("boolean") ? "true" : "7";
        return "{'field':'%s','type':'%s','optional':true%s}"
                .formatted(name, type, random.nextBoolean() ? ",'default':" + fallback : "");
    }

    private static void addStep(Worker worker, int step, Random random) {
        var _ = switch (random.nextInt(6)) {
            case 0 -> worker.then(HoistField.Value.class, "field", "h").then(ExtractField.Value.class, "field", "h");
            case 1 ->
                worker.then(HoistField.Value.class, "field", "h")
                        .then(Flatten.Value.class)
                        .then(ReplaceField.Value.class, "renames", "h.ts:ts,h.dev:dev,h.load:load");
            case 2 ->
                worker.then(ReplaceField.Value.class, "renames", "load:other,other:load")
                        .then(ReplaceField.Value.class, "renames", "load:other,other:load");
            case 3 -> worker.then(InsertField.Value.class, "static.field", "s" + step, "static.value", "7");
            case 4 -> worker.thenOther(changing(load -> load));
            default ->
                worker.thenOther(changing(RandomChainsTest::negated)).thenOther(changing(RandomChainsTest::negated));
        };
    }

    private static Object negated(Object load) {
        return switch (load) {
            case Long whole -> (Object) (-whole);
            case Double number -> (Object) (-number);
            case null, default -> load;
        };
    }

    /** As most transforms do, it takes a struct's default for a null. */
    private static UnaryOperator<Object> changing(UnaryOperator<Object> load) {
        return value -> {
            Map<Object, Object> fields = new LinkedHashMap<>();
            if (value instanceof Struct struct) {
                struct.schema().fields().forEach(field -> fields.put(field.name(), struct.get(field)));
            } else {
                fields.putAll((Map<?, ?>) value);
            }
            fields.put("load", load.apply(fields.get("load")));
            return fields;
        };
    }

    private static String pick(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
