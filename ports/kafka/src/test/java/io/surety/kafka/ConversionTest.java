package io.surety.kafka;

import static io.surety.kafka.Sink.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Cast;
import org.apache.kafka.connect.transforms.ExtractField;
import org.apache.kafka.connect.transforms.Flatten;
import org.apache.kafka.connect.transforms.HoistField;
import org.apache.kafka.connect.transforms.InsertField;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.TimestampConverter;
import org.apache.kafka.connect.transforms.ValueToKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that go through Connect's own JsonConverter, and transforms. */
class ConversionTest {
    private static final List<Column> COLUMNS = List.of(
            new Column("ts", ColumnType.TIMESTAMP),
            new Column("dev", ColumnType.VARCHAR),
            new Column("load", ColumnType.BIGINT));
    static final StreamSchema STREAM =
            new StreamSchema(COLUMNS, 0, List.of(1), -1, 1_000_000_000, "America/New_York", 5000, 10_000, 600_000);
    static final StreamSchema TABLE = new StreamSchema(
            COLUMNS, 0, List.of(1), -1, 1_000_000_000, null, 5000, 10_000, 600_000, StreamSchema.Kind.TABLE);
    static final String ROW = "{'ts':1,'dev':'a','load':5}";
    private static final String JSON = JsonConverter.class.getName();

    static Worker json() {
        return new Worker()
                .set("key.converter", JSON, "key.converter.schemas.enable", "false")
                .set("value.converter", JSON, "value.converter.schemas.enable", "false");
    }

    static Worker withSchemas() {
        return json().set("value.converter.schemas.enable", "true");
    }

    private static Worker unwrapping() {
        return json().then(ExtractField.Value.class, "field", "data");
    }

    /** Empty if the record is refused. With a key, it is for a table. */
    static List<String> saved(Worker worker, String key, String value) {
        Sink sink = worker.put(key == null ? STREAM : TABLE, key, value);
        assertThat(sink.letters).hasSize(sink.saved.isEmpty() ? 1 : 0);
        return sink.saved;
    }

    static String letter(Worker worker, String key, String value) {
        Sink sink = worker.put(key == null ? STREAM : TABLE, key, value);
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).hasSize(1);
        return sink.letters.getFirst();
    }

    /** As ByteArrayConverter gives it. */
    static SinkRecord raw(byte[] key, byte[] value) {
        return Sink.record(key, value, new SchemaAndValue(null, key), new SchemaAndValue(null, value), 2000);
    }

    private static String withSchema(String time, String load, String row) {
        return "{'schema':{'type':'struct','fields':[{'field':'ts','type':" + time
                + "},{'field':'dev','type':'string','optional':true}," + "{'field':'load','type':'" + load
                + "'}]},'payload':" + row + "}";
    }

    static String withDefaults(String load, String note) {
        return ("{'schema':{'type':'struct','fields':[{'field':'ts','type':'int64'},{'field':'dev','type':'string'},"
                        + "{'field':'load',SEVEN},{'field':'note',SEVEN}]},'payload':{'ts':1,'dev':'a','load':" + load
                        + ",'note':" + note + "}}")
                .replace("SEVEN", "'type':'int64','optional':true,'default':7");
    }

    /** Under another maker's transform that computes the load. */
    private static Worker withLoad(Function<Map<?, ?>, Object> load) {
        return json().thenOther(fields -> Map.of("ts", 1, "dev", "a", "load", load.apply((Map<?, ?>) fields)));
    }

    @Test
    void everyLineOfARecordCountsOrTheRecordIsRefused() {
        assertThat(saved(json(), null, ROW + "\n" + ROW.replace("'a'", "'b'") + "\n"))
                .containsExactly("a@1000=5", "b@1000=5");
        assertThat(letter(unwrapping(), null, ("{'data':" + ROW + "}\n").repeat(2)))
                .contains("first JSON value");
    }

    @Test
    void aRecordThatLacksTheExtractedFieldIsNoTombstone() {
        for (String key : new String[] {null, "'a'"}) {
            assertThat(letter(unwrapping(), key, "{'before':null,'Data':" + ROW + "}"))
                    .contains("no tombstone");
            assertThat(letter(unwrapping(), key, "")).contains("no tombstone");
        }
    }

    @Test
    void aNullCountsOnlyWhereItIsExtracted() {
        Worker twice = unwrapping().then(ExtractField.Value.class, "field", "row");
        assertThat(saved(twice, "'a'", "{'data':{'other':1},'row':null}")).isEmpty();
        assertThat(saved(twice, "'a'", "{'data':{'row':null},'row':1}")).containsExactly("a@2000=deleted");
        assertThat(saved(twice, "'a'", "{'data':null}")).containsExactly("a@2000=deleted");
    }

    @Test
    void anExtractedNullDeletesItsKey() {
        assertThat(saved(unwrapping(), "'a'", "{'before':" + ROW + ",'data':null}"))
                .containsExactly("a@2000=deleted");
        assertThat(saved(unwrapping(), "'a'", null)).containsExactly("a@2000=deleted");
    }

    @Test
    void aLongNumberIsRefusedUnlessTheStreamIgnoresItOrTakesItAsText() {
        assertThat(letter(unwrapping(), null, "{'data':{'ts':1,'dev':'b','load':18446744073709551615}}"))
                .contains("column load", "18446744073709551615", "out of range");
        assertThat(saved(unwrapping(), null, "{'sim':89490200001234567890,'data':" + ROW + "}"))
                .containsExactly("a@1000=5");
        assertThat(saved(unwrapping(), null, "{'data':{'ts':1,'dev':89490200001234567890,'load':5}}"))
                .containsExactly("89490200001234567890@1000=5");
    }

    @Test
    void aLongNumberIsNotWrappedThoughItIsRenamedAndChanged() {
        Function<String, Worker> casting = type -> json().then(Flatten.Value.class, "delimiter", "_")
                .then(ReplaceField.Value.class, "renames", "m_sim_id:dev")
                .then(Cast.Value.class, "spec", "dev:" + type);
        String sent = "{'ts':1,'m':{'sim_id':18446744073709551615},'load':5}";
        assertThat(saved(casting.apply("int64"), null, sent)).isEmpty();
        assertThat(saved(casting.apply("float64"), null, sent)).containsExactly(0x1p64 + "@1000=5");
        assertThat(saved(
                        casting.apply("float64"), null, "{'ts':1,'m':{'sim_id':7,'n':18446744073709551615},'load':-1}"))
                .containsExactly("7.0@1000=-1");
    }

    @Test
    void aLongKeyThatIsExtractedDeletesItself() {
        Worker worker = json().then(ExtractField.Key.class, "field", "id");
        assertThat(saved(worker, "{'id':18446744073709551615}", null))
                .containsExactly("18446744073709551615@2000=deleted");
        assertThat(saved(worker, "{'id':7}", null)).containsExactly("7@2000=deleted");
    }

    @Test
    void digitsThatTheColumnWouldDropDoNoHarm() {
        String row = "{'ts':1.123456789012345678,'dev':'a','load':5.1000000000000001}";
        assertThat(saved(withSchemas(), null, withSchema("'double'", "double", row)))
                .containsExactly("a@1123=5");
        assertThat(saved(unwrapping(), null, "{'data':" + row + "}")).containsExactly("a@1123=5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41.299999999999997", "41.30", "4.13e1"})
    void aDecimalThatItsFloatRoundsBackToStaysANumber(String sent) {
        assertThat(saved(withLoad(fields -> (Double) fields.get("kw") * 1000), null, "{'kw':" + sent + "}"))
                .containsExactly("a@1000=41300");
    }

    /** The float of 20000.119 is spelt 20000.12. */
    @Test
    void aDecimalThatPassesTransformsAsAFloatIsSavedAsItWasSentOrRefused() {
        Worker renaming = withSchemas().then(ReplaceField.Value.class, "renames", "w:load");
        String fields = "{'field':'ts','type':'float'},{'field':'dev','type':'string'},{'field':'w','type':'float'}";
        String sent =
                "{'schema':{'type':'struct','fields':[" + fields + "]},'payload':{'ts':20000.119,'dev':'a','w':%s}}";
        assertThat(saved(renaming, null, sent.formatted("5"))).containsExactly("a@20000119=5");
        assertThat(letter(renaming, null, sent.formatted("20000.12"))).contains("in doubt");
    }

    @Test
    void aNumberReachesATextColumnAsItWasSpeltOrNotAtAll() {
        for (String dev : List.of("2.10", "1e3", "-0")) {
            String row = ROW.replace("'a'", dev);
            assertThat(saved(json(), null, row)).containsExactly(dev + "@1000=5");
            assertThat(letter(unwrapping(), null, "{'data':" + row + "}")).contains("column dev", "quote it");
            assertThat(letter(json().then(Cast.Value.class, "spec", "dev:string"), null, row))
                    .contains("quote it");
        }
        assertThat(saved(unwrapping(), null, "{'data':{'ts':1,'dev':2.5,'load':5.00}}"))
                .containsExactly("2.5@1000=5");
        String row = ROW.replace("'a'", "41.299999999999997");
        for (Worker worker : List.of(json(), json().then(Cast.Value.class, "spec", "dev:string"))) {
            assertThat(saved(worker, null, row)).containsExactly("41.299999999999997@1000=5");
        }
        assertThat(saved(unwrapping(), null, "{'data':" + row + "}")).containsExactly("41.299999999999997@1000=5");
    }

    @Test
    void oneObjectIsOneReadingHoweverItIsLaidOutOrEnded() {
        String nested = "{'ts':1,'dev':'a','load':5,'limits':[\n{'ts':1,'dev':'fuse','load':3500}\n]}";
        for (String value :
                List.of(nested, ROW + "\0", ROW + ";\n", "\uFEFF" + ROW + ",", ROW.replaceAll("\\S", "$0\0"))) {
            assertThat(saved(json(), null, value)).as(value).containsExactly("a@1000=5");
        }
        assertThat(new Sink(STREAM, Map.of()).put(raw(null, bytes(nested))).saved)
                .containsExactly("a@1000=5");
    }

    @Test
    void aSchemaIsWhereTheSettingsSayItIs() {
        String schema =
                "{'type':'struct','fields':[{'field':'ts','type':'float'},{'field':'dev','type':'string'},{'field':'load','type':'int32'}]}";
        Worker fixed = withSchemas().set("value.converter.schema.content", schema);
        Worker onWorker = new Worker()
                .setOnWorker("key.converter", JSON, "value.converter", JSON, "value.converter.schema.content", schema)
                .set("value.converter.schemas.enable", "false")
                .then(ReplaceField.Value.class);
        for (Worker worker : List.of(fixed, onWorker)) {
            assertThat(saved(worker, null, ROW)).containsExactly("a@1000=5");
            Map.of("3000000000", "3000000000", "41.7", "42", "'41'", "41")
                    .forEach((sent, load) -> assertThat(saved(worker, null, ROW.replace("5", sent)))
                            .containsExactly("a@1000=" + load));
            assertThat(saved(worker, null, ROW.replace("1", "1790000030"))).containsExactly("a@1790000030000=5");
            assertThat(saved(worker, null, ROW.replace("5", "true"))).isEmpty();
        }
        assertThat(saved(json(), null, ROW.replace("5", "18446744073709551621,'schema':1,'payload':2")))
                .isEmpty();
    }

    @Test
    void textInARenamedDoubleIsNoZero() {
        Worker renaming = withSchemas().then(ReplaceField.Value.class, "renames", "w:load");
        String value = withSchema("'int64'", "double", ROW).replace("'load'", "'w'");
        assertThat(saved(renaming, null, value)).containsExactly("a@1000=5");
        assertThat(saved(renaming, null, value.replace("5", "'5'"))).containsExactly("a@1000=5");
        assertThat(saved(renaming, null, value.replace("5", "'five'"))).isEmpty();
    }

    @Test
    void oneItemThatDoesNotFitCostsNoOther() {
        String value = "{'schema':{'type':'array','items':{'type':'struct','fields':[{'field':'ts','type':'int64'},"
                + "{'field':'dev','type':'string'},{'field':'load','type':'int8'}]}},"
                + "'payload':[" + ROW + ",{'ts':1,'dev':'b','load':300}]}";
        assertThat(saved(withSchemas(), null, value)).containsExactly("a@1000=5", "b@1000=300");
    }

    @Test
    void aTimeThatDoesNotFitIsNotReadInAnotherUnit() {
        String day = "'int32','name':'org.apache.kafka.connect.data.Date'";
        assertThat(letter(withSchemas(), null, withSchema(day, "int64", ROW.replace("1", "4294967297"))))
                .contains("column ts", "type that fits");
    }

    @Test
    void aTombstoneDeletesItsOwnKeyOrNone() {
        Worker hoisting = json().then(HoistField.Key.class, "field", "dev");
        for (String key : List.of("12 Main St", "2.10", "007")) {
            for (Worker worker : List.of(json(), hoisting, unwrapping())) {
                assertThat(saved(worker, key, null)).containsExactly(key + "@2000=deleted");
            }
        }
        Worker keyed = json().then(ValueToKey.class, "fields", "dev").then(ExtractField.Value.class, "field", "data");
        for (String dev : List.of("6", "18446744073709551622")) {
            assertThat(saved(keyed, "'x'", "{'dev':" + dev + ",'data':null}")).containsExactly(dev + "@2000=deleted");
        }
        assertThat(saved(keyed, "'x'", "{'dev':2.10,'data':null}")).isEmpty();
    }

    @Test
    void aKeysDefaultNamesNoRow() {
        Worker worker = json().set("key.converter.schemas.enable", "true");
        String key = "{'schema':{'type':'struct','fields':[{'field':'dev','type':'string','optional':true,"
                + "'default':'a'}]},'payload':{%s}}";
        assertThat(saved(worker, key.formatted("'dev':null"), null)).isEmpty();
        assertThat(saved(worker, key.formatted(""), null)).isEmpty();
        assertThat(saved(worker, key.formatted("'dev':'a'"), null)).containsExactly("a@2000=deleted");
    }

    @Test
    void aKeyThatWasNeverParsedIsNotJudgedAsJson() {
        byte[] key = {'"', '"', 1, 1};
        Sink sink = new Sink(TABLE, Map.of("key.converter", "org.apache.kafka.connect.converters.IntegerConverter"))
                .put(Sink.record(
                        key, null, new SchemaAndValue(Schema.INT32_SCHEMA, 0x22220101), SchemaAndValue.NULL, 2000));
        assertThat(sink.saved).containsExactly(0x22220101 + "@2000=deleted");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'iccid':89490200001234567890",
                "'wraps_to_5':18446744073709551621",
                "'o':{'dev':2.10,'load':18446744073709551615}"
            })
    void anIgnoredFieldRefusesNothing(String ignored) {
        String row = ROW.replace("5", "5," + ignored);
        assertThat(saved(json().add("RegexRouter", record -> record), null, row))
                .containsExactly("a@1000=5");
        assertThat(saved(unwrapping(), null, "{'old':{'load':18446744073709551621},'data':" + row + "}"))
                .containsExactly("a@1000=5");
        assertThat(saved(withLoad(fields -> fields.get("load")), null, row)).containsExactly("a@1000=5");
        assertThat(saved(withLoad(fields -> (Long) fields.get("load") * 1000), null, row))
                .containsExactly("a@1000=5000");
    }

    @Test
    void norDoesOneWithTheNameOfAColumn() {
        assertThat(saved(withLoad(fields -> fields.get("w")), null, "{'w':7,'load':18446744073709551621}"))
                .containsExactly("a@1000=7");
    }

    @Test
    void norDoAThousandBehindATransformThatCannotBeRunAgain() {
        AtomicLong runs = new AtomicLong();
        Worker once = withLoad(fields -> {
            Objects.checkIndex(runs.getAndIncrement(), 1);
            return (Long) fields.get("mw") / 1000;
        });
        String ignored = IntStream.range(0, 1000)
                .mapToObj(at -> "'n" + at + "':18446744073709556616")
                .collect(Collectors.joining(","));
        assertThat(saved(once, null, "{" + ignored + ",'mw':5000}")).containsExactly("a@1000=5");
        assertThat(runs).hasValue(1);
    }

    @Test
    void anotherMakersTransformGetsNoWrappedNumberToHide() {
        AtomicLong runs = new AtomicLong();
        List<Function<Map<?, ?>, Object>> loads = List.of(
                fields -> fields.get("mw"),
                fields -> (Long) fields.get("mw") / 1000,
                fields -> Math.min(1, (Long) fields.get("mw")),
                fields -> 1 + (Long) fields.get("mw") - (Long) fields.get("n"),
                fields -> 1 + (Long) fields.get("mw") * (Long) fields.get("n"),
                fields -> (Long) fields.get("mw") + runs.incrementAndGet());
        for (Function<Map<?, ?>, Object> load : loads) {
            assertThat(saved(withLoad(load), null, "{'mw':18446744073709556616,'n':18446744073709551616}"))
                    .isEmpty();
            assertThat(saved(withLoad(load), null, "{'mw':5000,'n':0}")).hasSize(1);
        }
    }

    @Test
    void norOneThatIsRoundedToAFloat() {
        String sent = "{'w':9007199254740993.0}";
        assertThat(saved(withLoad(fields -> -((Double) fields.get("w")).longValue()), null, sent))
                .isEmpty();
        assertThat(saved(withLoad(fields -> fields.get("w")), null, sent)).containsExactly("a@1000=9007199254740993");
    }

    @Test
    void aDefaultIsNotSavedThoughATransformTakesItOutOfTheSchema() {
        Worker worker = withSchemas().then(TimestampConverter.Value.class, "field", "load", "target.type", "unix");
        assertThat(saved(worker, null, withDefaults("null", "7"))).isEmpty();
        assertThat(saved(worker, null, withDefaults("7", "null"))).containsExactly("a@1000=7");
    }

    @Test
    void norIsThatOfAMapsValues() {
        String map =
                "{'schema':{'type':'map','keys':{'type':'string'},'values':{'type':'int64','optional':true,'default':7}},"
                        + "'payload':{'ts':1,'dev':2,'load':%s,'note':null}}";
        assertThat(saved(withSchemas(), null, map.formatted("null"))).isEmpty();
        assertThat(saved(withSchemas(), null, map.formatted("7"))).containsExactly("2@1000=7");
    }

    @ParameterizedTest
    @CsvSource({"load, true", "load, false", "note, true", "note, false"})
    void norOneThatAnotherMakersTransformChangesAndRenames(String field, String fillsNulls) {
        Worker scaling = withSchemas()
                .set("value.converter." + Parsing.NULLS_SETTING, fillsNulls)
                .thenOther(row -> Map.of("ts", 1, "dev", "a", "load", (Long) ((Struct) row).get(field) * 1000));
        assertThat(saved(scaling, null, withDefaults("null", "7")))
                .isEqualTo(field.equals("load") ? List.of() : List.of("a@1000=7000"));
        assertThat(saved(scaling, null, withDefaults("7", "null")))
                .isEqualTo(field.equals("load") ? List.of("a@1000=7000") : List.of());
        assertThat(saved(scaling, null, withDefaults("7", "7"))).containsExactly("a@1000=7000");
    }

    @Test
    void norOneBehindHoistField() {
        String value = "{'schema':{'type':'int64','optional':true,'default':7},'payload':%s}";
        Worker worker = withSchemas()
                .then(HoistField.Value.class, "field", "load")
                .then(InsertField.Value.class, "static.field", "dev", "static.value", "a", "timestamp.field", "ts");
        assertThat(saved(worker, null, value.formatted("null"))).isEmpty();
        assertThat(saved(worker, null, value.formatted("7"))).containsExactly("a@2000=7");
    }

    @Test
    void norOneBesideAFieldOfTheSameName() {
        String row = "'type':'struct','fields':[{'field':'ts','type':'int64'},{'field':'dev','type':'string'},"
                + "{'field':'load','type':'int64','optional':true,'default':7}]";
        String value = "{'schema':{'type':'struct','fields':[{'field':'before'," + row + "},{'field':'after'," + row
                + "}]},'payload':{'before':%s,'after':%s}}";
        Worker worker = withSchemas()
                .then(ExtractField.Value.class, "field", "after")
                .then(TimestampConverter.Value.class, "field", "load", "target.type", "unix");
        assertThat(saved(worker, null, value.formatted(ROW, ROW.replace("5", "null"))))
                .isEmpty();
        assertThat(saved(worker, null, value.formatted(ROW.replace("5", "null"), ROW.replace("5", "7"))))
                .containsExactly("a@1000=7");
    }

    @Test
    void aValueThatIsInsertedWhereANullWasCounts() {
        Worker worker = withSchemas()
                .then(ReplaceField.Value.class, "exclude", "load")
                .then(InsertField.Value.class, "static.field", "load", "static.value", "9");
        assertThat(saved(worker, "'a'", withDefaults("null", "7"))).containsExactly("a@1000=9");
    }

    @Test
    void aTransformThatFillsNullsInFindsNoDefault() {
        Worker worker = withSchemas().then(ReplaceField.Value.class, "renames", "note:remark");
        assertThat(saved(worker, "'a'", withDefaults("null", "7"))).containsExactly("a@1000=deleted");
        assertThat(saved(worker, "'a'", withDefaults("7", "null"))).containsExactly("a@1000=7");
    }

    @Test
    void aFieldThatIsLeftOutForItsDefaultIsInDoubt() {
        for (Worker worker : List.of(withSchemas(), withSchemas().then(ReplaceField.Value.class))) {
            assertThat(letter(worker, "'a'", withDefaults("0", "7").replace("'load':0,", "")))
                    .contains("column load", "Send every field");
            assertThat(saved(worker, "'a'", withDefaults("5", "0").replace(",'note':0", "")))
                    .containsExactly("a@1000=5");
        }
        assertThat(saved(
                        withSchemas().then(ReplaceField.Value.class, "renames", "dev:old,note:dev"),
                        null,
                        withDefaults("5", "0").replace(",'note':0", "")))
                .as("in a text column")
                .isEmpty();
    }

    @Test
    void aDayBeginsInTheStreamsZone() {
        String value = withSchema("'int32','name':'org.apache.kafka.connect.data.Date'", "int64", ROW);
        assertThat(saved(withSchemas(), null, value)).containsExactly("a@" + 29 * 3_600_000 + "=5");
    }

    @Test
    void aTombstonesKeyIsReadAsAValueIs() {
        for (String key : List.of("{'dev':1.10}", " {'dev':'1.10'}\n", "\uFEFF{'dev':'1.10'}", "1.10")) {
            assertThat(new Sink(TABLE, Map.of()).put(raw(bytes(key), null)).saved)
                    .containsExactly("1.10@2000=deleted");
            assertThat(saved(json(), key, null)).as(key).containsExactly("1.10@2000=deleted");
        }
        assertThat(new Sink(TABLE, Map.of()).put(raw(new byte[] {'a', (byte) 0xE9}, null)).letters)
                .hasSize(1);
    }

    @Test
    void whereConnectForbidsTheWrapATaskStartsOnlyIfItNeedsNone() {
        String exact = ExactConverter.class.getName();
        Object sealed = new Object();
        for (Map<String, String> unsafe : List.of(
                Map.of("key.converter", StringConverter.class.getName()),
                Map.of("key.converter", exact, "value.converter", JSON),
                Map.of("key.converter", "com.example.Avro", "value.converter", exact))) {
            assertThatThrownBy(() -> Wrapping.install(unsafe, sealed)).hasMessageContaining(exact);
        }
        Map<String, String> safe = Map.of("key.converter", StringConverter.class.getName(), "value.converter", exact);
        assertThat(Wrapping.install(safe, sealed)).isEqualTo(safe);

        Worker named = json().set("value.converter", exact, "value.converter.converter", JSON);
        assertThat(saved(named, null, ROW.replace("'a'", "18446744073709551615")))
                .containsExactly("18446744073709551615@1000=5");
        assertThat(saved(named, null, ROW.replace("'a'", "2.10"))).isEmpty();
    }
}
