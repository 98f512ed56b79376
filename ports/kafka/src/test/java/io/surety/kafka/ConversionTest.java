package io.surety.kafka;

import static io.surety.kafka.Sink.bytes;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.Cast;
import org.apache.kafka.connect.transforms.ExtractField;
import org.apache.kafka.connect.transforms.Flatten;
import org.apache.kafka.connect.transforms.HoistField;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.TimestampConverter;
import org.apache.kafka.connect.transforms.Transformation;
import org.apache.kafka.connect.transforms.ValueToKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Records that have been through Connect's own JsonConverter and transforms. */
class ConversionTest {
    private static final List<Column> COLUMNS = List.of(
            new Column("ts", ColumnType.TIMESTAMP),
            new Column("dev", ColumnType.VARCHAR),
            new Column("load", ColumnType.BIGINT));
    private static final StreamSchema STREAM =
            new StreamSchema(COLUMNS, 0, List.of(1), -1, 1_000_000_000, "America/New_York", 5000, 10_000, 600_000);
    static final StreamSchema TABLE = new StreamSchema(
            COLUMNS, 0, List.of(1), -1, 1_000_000_000, null, 5000, 10_000, 600_000, StreamSchema.Kind.TABLE);
    private static final Map<String, String> UNWRAP = Map.of(
            "transforms", "u", "transforms.u.type", ExtractField.Value.class.getName(), "transforms.u.field", "data");
    private static final String ROW = "{'ts':1,'dev':'a','load':5}";

    private static SchemaAndValue convert(Map<String, String> settings, String side, String json) {
        Map<String, Object> own = under(side + ".converter.", settings);
        own.putIfAbsent(
                "schemas.enable", own.containsKey("schema.content") || (json != null && json.startsWith("{'schema'")));
        try (JsonConverter converter = new JsonConverter()) {
            converter.configure(own, false);
            return converter.toConnectData("in", bytes(json));
        }
    }

    private static SinkRecord parsed(String key, String value) {
        return transformed(Map.of(), key, value);
    }

    private static Map<String, Object> under(String prefix, Map<String, String> settings) {
        return new AbstractConfig(new ConfigDef(), settings, false).originalsWithPrefix(prefix);
    }

    /** The settings, as names and values in turn, with JsonConverter named. */
    private static Map<String, String> json(String... further) {
        Map<String, String> settings = new HashMap<>();
        List.of("key.converter", "value.converter").forEach(name -> settings.put(name, JsonConverter.class.getName()));
        for (int index = 0; index < further.length; index += 2) {
            settings.put(further[index], further[index + 1].replace('\'', '"'));
        }
        return settings;
    }

    /** Empty if the record is refused. With a key, it is for a table. */
    private static List<String> saved(Map<String, String> settings, String key, String value) {
        Sink sink = new Sink(key == null ? STREAM : TABLE, settings).put(transformed(settings, key, value));
        assertThat(sink.letters).hasSize(sink.saved.isEmpty() ? 1 : 0);
        return sink.saved;
    }

    private static SinkRecord raw(byte[] key, byte[] value) {
        return Sink.record(key, value, new SchemaAndValue(null, key), new SchemaAndValue(null, value), 2000);
    }

    private static SinkRecord unwrapped(String value) {
        try (ExtractField<SinkRecord> transform = new ExtractField.Value<>()) {
            transform.configure(Map.of("field", "data"));
            Converted whole = (Converted) parsed("'a'", value);
            return new Converted(whole.context(), transform.apply(whole));
        }
    }

    private static String withSchema(String time, String load, String row) {
        return "{'schema':{'type':'struct','fields':[{'field':'ts','type':" + time
                + "},{'field':'dev','type':'string','optional':true}," + "{'field':'load','type':'" + load
                + "'}]},'payload':" + row + "}";
    }

    @Test
    void everyLineOfARecordCountsOrTheRecordIsRefused() {
        Sink plain = new Sink(STREAM, Map.of()).put(parsed(null, ROW + "\n" + ROW.replace("'a'", "'b'") + "\n"));
        assertThat(plain.saved).containsExactly("a@1000=5", "b@1000=5");
        Sink transformed = new Sink(STREAM, UNWRAP).put(unwrapped(("{'data':" + ROW + "}\n").repeat(2)));
        assertThat(transformed.letters).singleElement().asString().contains("first JSON value");
    }

    @Test
    void aRecordThatLacksTheExtractedFieldIsNoTombstone() {
        for (StreamSchema schema : List.of(STREAM, TABLE)) {
            Sink sink = new Sink(schema, UNWRAP).put(unwrapped("{'before':null,'Data':" + ROW + "}"), unwrapped(""));
            assertThat(sink.saved).isEmpty();
            assertThat(sink.letters).hasSize(2).allMatch(why -> why.contains("no tombstone"));
        }
    }

    @Test
    void aNullCountsOnlyWhereItIsExtracted() {
        Map<String, String> twice = new HashMap<>(UNWRAP);
        twice.putAll(Map.of(
                "transforms",
                "u,v",
                "transforms.v.type",
                ExtractField.Value.class.getName(),
                "transforms.v.field",
                "row"));
        assertThat(saved(twice, "'a'", "{'data':{'other':1},'row':null}")).isEmpty();
        assertThat(saved(twice, "'a'", "{'data':{'row':null},'row':1}")).containsExactly("a@2000=deleted");
        assertThat(saved(twice, "'a'", "{'data':null}")).containsExactly("a@2000=deleted");
    }

    @Test
    void anExtractedNullDeletesItsKey() {
        Sink sink = new Sink(TABLE, UNWRAP).put(unwrapped("{'before':" + ROW + ",'data':null}"), unwrapped(null));
        assertThat(sink.saved).containsExactly("a@2000=deleted", "a@2000=deleted");
    }

    @Test
    void aWrappedNumberIsRefusedUnlessTheStreamIgnoresIt() {
        Sink sink = new Sink(STREAM, UNWRAP)
                .put(
                        unwrapped("{'data':{'ts':1,'dev':'b','load':18446744073709551615}}"),
                        unwrapped("{'sim':89490200001234567890,'data':" + ROW + "}"));
        assertThat(sink.saved).containsExactly("a@1000=5");
        assertThat(sink.letters).singleElement().asString().contains("load as -1");
    }

    @Test
    void aWrappedNumberIsRefusedThoughItIsRenamedAndChanged() {
        Map<String, String> settings = Map.of(
                "transforms", "f,r,c",
                "transforms.f.type", Flatten.Value.class.getName(),
                "transforms.f.delimiter", "_",
                "transforms.r.type", ReplaceField.Value.class.getName(),
                "transforms.r.renames", "m_sim_id:dev",
                "transforms.c.type", Cast.Value.class.getName(),
                "transforms.c.spec", "dev:float64");
        Sink sink = new Sink(STREAM, settings)
                .put(
                        transformed(settings, null, "{'ts':1,'m':{'sim_id':18446744073709551615},'load':5}"),
                        transformed(settings, null, "{'ts':1,'m':{'sim_id':7,'n':18446744073709551615},'load':-1}"));
        assertThat(sink.saved).containsExactly("7.0@1000=-1");
        assertThat(sink.letters).singleElement().asString().contains("sim_id as -1");
    }

    @Test
    void aWrappedKeyThatIsExtractedDeletesNothing() {
        Map<String, String> settings = Map.of(
                "transforms", "k", "transforms.k.type", ExtractField.Key.class.getName(), "transforms.k.field", "id");
        Sink sink = new Sink(TABLE, settings)
                .put(
                        transformed(settings, "{'id':18446744073709551615}", null),
                        transformed(settings, "{'id':7}", null));
        assertThat(sink.saved).containsExactly("7@2000=deleted");
    }

    @Test
    void digitsThatTheColumnWouldDropMayBeLost() {
        String row = "{'ts':1.123456789012345678,'dev':'a','load':5.1000000000000001}";
        assertThat(new Sink(STREAM, Map.of()).put(parsed(null, withSchema("'double'", "double", row))).saved)
                .containsExactly("a@1123=5");
        assertThat(new Sink(STREAM, UNWRAP).put(unwrapped("{'data':" + row + "}")).saved)
                .as("with no schema")
                .containsExactly("a@1123=5");
    }

    @SuppressWarnings("unchecked")
    private static SinkRecord transformed(Map<String, String> settings, String key, String value) {
        Converted whole = (Converted) Sink.record(
                bytes(key), bytes(value), convert(settings, "key", key), convert(settings, "value", value), 2000);
        SinkRecord record = whole;
        for (String name :
                settings.containsKey("transforms") ? settings.get("transforms").split(",", -1) : new String[0]) {
            Map<String, Object> own = under("transforms." + name + ".", settings);
            try (Transformation<SinkRecord> transform =
                    Utils.newInstance((String) own.get("type"), Transformation.class)) {
                transform.configure(own);
                record = transform.apply(record);
            } catch (ClassNotFoundException e) {
                throw new IllegalArgumentException(e);
            }
        }
        return new Converted(whole.context(), record);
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
        Map<String, String> fixed = json("value.converter.schema.content", schema);
        assertThat(saved(fixed, null, ROW)).containsExactly("a@1000=5");
        for (String load : List.of("3000000000", "41.7", "'41'")) {
            assertThat(saved(fixed, null, ROW.replace("5", load))).as(load).isEmpty();
        }
        assertThat(saved(fixed, null, ROW.replace("1", "1790000030"))).isEmpty();
        assertThat(saved(
                        json("value.converter.schemas.enable", "false"),
                        null,
                        ROW.replace("5", "18446744073709551621,'schema':1,'payload':2")))
                .isEmpty();
    }

    @Test
    void textInARenamedDoubleIsNoZero() {
        Map<String, String> renaming = json(
                "transforms",
                "r",
                "transforms.r.type",
                ReplaceField.Value.class.getName(),
                "transforms.r.renames",
                "w:load");
        String value = withSchema("'int64'", "double", ROW).replace("'load'", "'w'");
        assertThat(saved(renaming, null, value)).containsExactly("a@1000=5");
        assertThat(saved(renaming, null, value.replace("5", "'5'"))).isEmpty();
    }

    @Test
    void aTombstoneDeletesItsOwnKeyOrNone() {
        assertThat(saved(json(), "12 Main St", null)).containsExactly("12 Main St@2000=deleted");
        Map<String, String> settings = json(
                "transforms", "h", "transforms.h.type", HoistField.Key.class.getName(), "transforms.h.field", "dev");
        assertThat(saved(settings, "2.10", null)).isEmpty();
        assertThat(saved(UNWRAP, "2.10", null)).containsExactly("2.10@2000=deleted");
        settings.putAll(UNWRAP);
        settings.putAll(Map.of(
                "transforms", "k,u", "transforms.k.type", ValueToKey.class.getName(), "transforms.k.fields", "dev"));
        assertThat(saved(settings, "'x'", "{'dev':6,'data':null}")).containsExactly("6@2000=deleted");
        assertThat(saved(settings, "'x'", "{'dev':18446744073709551622,'data':null}"))
                .isEmpty();
    }

    @Test
    void aKeyThatWasNeverParsedIsNotJudgedAsJson() {
        byte[] key = {'"', '"', 1, 1};
        Sink sink = new Sink(TABLE, Map.of("key.converter", "org.apache.kafka.connect.converters.IntegerConverter"))
                .put(Sink.record(
                        key, null, new SchemaAndValue(Schema.INT32_SCHEMA, 0x22220101), SchemaAndValue.NULL, 2000));
        assertThat(sink.saved).containsExactly(0x22220101 + "@2000=deleted");
    }

    @Test
    void anAliasIsNoOtherMakersTransform() {
        Sink sink = new Sink(STREAM, json("transforms", "t", "transforms.t.type", "RegexRouter"))
                .put(parsed(null, ROW.replace("5", "5,'sim':89490200001234567890")));
        assertThat(sink.saved).containsExactly("a@1000=5");
    }

    @Test
    void aNestedFieldIsIgnoredThoughItHasAColumnsName() {
        String row = ROW.replace("5", "5,'o':{'dev':2.10,'load':18446744073709551621}");
        assertThat(saved(UNWRAP, null, "{'old':{'load':18446744073709551621},'data':" + row + "}"))
                .containsExactly("a@1000=5");
    }

    @Test
    void anotherMakersTransformRefusesNoRecordForAnIgnoredField() {
        for (String ignored : List.of(
                "'iccid':89490200001234567890",
                "'wraps_to_5':18446744073709551621",
                "'o':{'dev':2.10,'load':18446744073709551615}")) {
            String row = ROW.replace("5", "5," + ignored);
            assertThat(afterAnotherMakers(row, row).saved).as(row).containsExactly("a@1000=5");
            assertThat(afterAnotherMakers("{'after':" + row.replace("'ts':1,", "") + "}", row).saved)
                    .as("%s, unwrapped and given a time", row)
                    .containsExactly("a@1000=5");
        }
    }

    @Test
    void aWrappedNumberIsRefusedThoughAnotherMakersTransformMovesOrChangesIt() {
        for (String load : List.of(
                "'load':18446744073709551621",
                "'w':18446744073709551621",
                "'load':18446744073709556616",
                "'load':5,'after':{'load':18446744073709551621}")) {
            Sink sink = afterAnotherMakers(ROW.replace("'load':5", load), ROW);
            assertThat(sink.saved).as(load).isEmpty();
            assertThat(sink.letters).singleElement().asString().contains("the converter reads");
        }
    }

    @Test
    void aWrappedNumberIsRefusedThoughAnotherMakersTransformRenamesAndChangesIt() {
        String sent = "{'ts':1,'dev':'a','mw':18446744073709556616}";
        assertThat(withLoadOf(sent, fields -> (Long) fields.get("mw") / 1000).saved)
                .isEmpty();
        assertThat(withLoadOf(sent, fields -> Math.multiplyExact((Long) fields.get("mw"), 1000)).letters)
                .singleElement()
                .asString()
                .contains("in the field mw as 5000");
    }

    @Test
    @ExpectedToFail(value = "a harmless rounding looks the same", withExceptions = AssertionError.class)
    void soIsOneThatIsRoundedToAFloat() {
        String sent = "{'ts':1,'dev':'a','w':9007199254740993.0}";
        assertThat(withLoadOf(sent, fields -> -((Double) fields.get("w")).longValue()).saved)
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a column of the present time looks the same", withExceptions = AssertionError.class)
    void soIsOneThatIsMixedWithWhatDiffersAtEachRun() {
        AtomicLong runs = new AtomicLong();
        String sent = "{'ts':1,'dev':'a','mw':18446744073709556616}";
        assertThat(withLoadOf(sent, fields -> (Long) fields.get("mw") + runs.incrementAndGet()).saved)
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 9, 1000})
    void soIsOneBesideManyThatAreIgnored(int count) {
        String sent = "{'ts':1,'dev':'a'," + ignored(count, "89490200001234567890") + ",'mw':18446744073709556616}";
        Sink sink = withLoadOf(sent, fields -> (Long) fields.get("mw") / 1000);
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).singleElement().asString().contains("the converter reads");
    }

    @ParameterizedTest
    @ValueSource(strings = {"89490200001234567890", "18446744073709551623"})
    void anyNumberOfIgnoredFieldsIsClearedInFewRuns(String value) {
        AtomicLong runs = new AtomicLong();
        Sink sink = withLoadOf("{'ts':1,'dev':'a'," + ignored(1000, value) + ",'mw':7000}", fields -> {
            runs.incrementAndGet();
            return (Long) fields.get("mw") / 1000;
        });
        assertThat(sink.saved).containsExactly("a@1000=7");
        assertThat(runs).hasValueLessThan(50);
    }

    private static String ignored(int count, String value) {
        return IntStream.range(0, count)
                .mapToObj(at -> "'n" + at + "':" + value)
                .collect(Collectors.joining(","));
    }

    @Test
    void twoWrappedNumbersDoNotHideEachOther() {
        String sent = "{'ts':1,'dev':'a'," + ignored(20, "18446744073709551616") + "}";
        for (int other = 1; other < 20; other++) {
            String name = "n" + other;
            assertThat(withLoadOf(sent, fields -> 1 + (Long) fields.get("n0") - (Long) fields.get(name)).saved)
                    .isEmpty();
            assertThat(withLoadOf(sent, fields -> 1 + (Long) fields.get("n0") * (Long) fields.get(name)).saved)
                    .isEmpty();
        }
    }

    @Test
    void aTransformThatTakesNoOtherValueClearsNoWrappedNumber() {
        Function<Map<?, ?>, Object> checked = fields -> Objects.checkIndex((Long) fields.get("mw") / 1000, 4000);
        Sink sink = withLoadOf("{'ts':1,'dev':'a','mw':18446744073709556616}", checked);
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).singleElement().asString().contains("mw as 5000", "run again");
        assertThat(withLoadOf("{'ts':1,'dev':'a','mw':7000,'sim':18446744073709556616}", checked).saved)
                .containsExactly("a@1000=7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void norDoesOneThatStopsWorking(int goodRuns) {
        AtomicLong runs = new AtomicLong();
        Sink sink = withLoadOf("{'ts':1,'dev':'a','mw':18446744073709556616}", fields -> {
            Objects.checkIndex(runs.getAndIncrement(), goodRuns);
            return (Long) fields.get("mw") / 1000;
        });
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).singleElement().asString().contains("run again");
    }

    @Test
    @ExpectedToFail(value = "a column that is made of that field looks the same", withExceptions = AssertionError.class)
    void anIgnoredFieldRefusesNothingThoughTheTransformCannotBeRunAgain() {
        AtomicLong runs = new AtomicLong();
        Sink sink = withLoadOf("{'ts':1,'dev':'a','mw':5000,'sim':18446744073709556616}", fields -> {
            Objects.checkIndex(runs.getAndIncrement(), 1);
            return (Long) fields.get("mw") / 1000;
        });
        assertThat(sink.saved).containsExactly("a@1000=5");
    }

    @Test
    void anIgnoredFieldNeedNotTakeLargeNumbers() {
        Sink sink = withLoadOf("{'ts':1,'dev':'a','w':7,'seen':18446744073709556616}", fields -> {
            var _ = Math.toIntExact((Long) fields.get("seen"));
            return fields.get("w");
        });
        assertThat(sink.saved).containsExactly("a@1000=7");
    }

    @Test
    void aColumnThatIsComputedFromOtherThingsRefusesNothing() {
        String sent = "{'ts':1,'dev':'a','mw':7000,'sim':89490200001234567890}";
        assertThat(withLoadOf(sent, fields -> (Long) fields.get("mw") / 1000).saved)
                .containsExactly("a@1000=7");
        for (int runsPerTick : List.of(1, 2, 3, 4, 5)) {
            AtomicLong runs = new AtomicLong();
            assertThat(withLoadOf(sent, _ -> runs.getAndIncrement() / runsPerTick).saved)
                    .containsExactly("a@1000=0");
        }
    }

    @Test
    void anIgnoredFieldThatWrapsToARenamedColumnsValueRefusesNothing() {
        String sent = "{'ts':1,'dev':'a','w':5,'sim':18446744073709551621}";
        assertThat(withLoadOf(sent, fields -> fields.get("w")).saved).containsExactly("a@1000=5");
        assertThat(withLoadOf(sent, fields -> fields.get("sim")).saved).isEmpty();
    }

    @Test
    void norDoesOneWithItsName() {
        String sent = "{'ts':1,'dev':'a','w':7,'load':18446744073709551621}";
        assertThat(withLoadOf(sent, fields -> fields.get("w")).saved).containsExactly("a@1000=7");
        assertThat(withLoadOf(sent, fields -> (Long) fields.get("load") / 1000).saved)
                .isEmpty();
        assertThat(withLoadOf(sent, fields -> Math.min(1, (Long) fields.get("load"))).saved)
                .isEmpty();
        assertThat(withLoadOf(sent, fields -> Math.toIntExact((Long) fields.get("load"))).saved)
                .isEmpty();
    }

    @Test
    void binaryDataThatBeginsAsJsonDoesIsItsConvertersToRead() {
        for (String own : List.of("'00:1b:44:11:3a:b7'00:1b", "''2", "{}2", "[]2", "[2]2", "null 2")) {
            SinkRecord record = Sink.record(null, bytes(own), SchemaAndValue.NULL, convert(Map.of(), "value", ROW), 0);
            assertThat(new Sink(STREAM, Map.of("value.converter", "com.example.Avro")).put(record).saved)
                    .as(own)
                    .containsExactly("a@1000=5");
        }
    }

    @Test
    void whatAnotherMakersConverterMakesOfJsonCounts() {
        assertThat(convertedTo(ROW, ROW.replace("5", "5000")).saved).containsExactly("a@1000=5000");
        assertThat(convertedTo("{'data':" + ROW + "}", ROW).saved).containsExactly("a@1000=5");
        String next = ROW.replace("'a'", "'b'");
        assertThat(convertedTo(ROW + " " + next, "[" + ROW + "," + next + "]").saved)
                .containsExactly("a@1000=5", "b@1000=5");
        String sim = "89490200001234567890";
        assertThat(convertedTo(ROW.replace("'a'", sim), ROW.replace("'a'", "'" + sim + "'")).saved)
                .containsExactly(sim + "@1000=5");
    }

    @Test
    void soDoesTheKeyThatItMakesForATombstone() {
        SinkRecord record = Sink.record(
                bytes("{'dev':'A'}"), null, new SchemaAndValue(null, Map.of("dev", "a")), SchemaAndValue.NULL, 2000);
        assertThat(new Sink(TABLE, Map.of("key.converter", "com.example.Json")).put(record).saved)
                .containsExactly("a@2000=deleted");
    }

    @Test
    void oneThatOnlyParsesLosesNoLineAndWrapsNoNumber() {
        assertThat(convertedTo(ROW + "\n" + ROW.replace("'a'", "'b'"), ROW).saved)
                .containsExactly("a@1000=5", "b@1000=5");
        String wrapped = ROW.replace("5", "18446744073709551621");
        assertThat(convertedTo(wrapped, ROW).saved).isEmpty();
    }

    @Test
    void oneThatMakesOneRowOfSeveralLinesIsRefused() {
        assertThat(convertedTo(ROW + "\n" + ROW.replace("'a'", "'b'"), ROW.replace("5", "5000")).saved)
                .isEmpty();
    }

    private static Sink convertedTo(String sent, String made) {
        return new Sink(STREAM, Map.of("value.converter", "com.example.Json"))
                .put(Sink.record(null, bytes(sent), SchemaAndValue.NULL, convert(Map.of(), "value", made), 0));
    }

    @Test
    void aDefaultIsNotSavedThoughATransformTakesItOutOfTheSchema() {
        Map<String, String> settings = json(
                "transforms", "t",
                "transforms.t.type", TimestampConverter.Value.class.getName(),
                "transforms.t.field", "load",
                "transforms.t.target.type", "unix");
        assertThat(saved(settings, null, withDefaults("null", "7"))).isEmpty();
        assertThat(saved(settings, null, withDefaults("7", "null"))).containsExactly("a@1000=7");
    }

    @Test
    void norIsThatOfAMapsValues() {
        String map =
                "{'schema':{'type':'map','keys':{'type':'string'},'values':{'type':'int64','optional':true,'default':7}},"
                        + "'payload':{'ts':1,'dev':2,'load':%s,'note':null}}";
        assertThat(saved(json(), null, map.formatted("null"))).isEmpty();
        assertThat(saved(json(), null, map.formatted("7"))).containsExactly("2@1000=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatAnotherMakersTransformHasChanged(boolean keepNulls) {
        assertThat(scaledToLoad("load", withDefaults("null", "7"), keepNulls)).isEmpty();
        assertThat(scaledToLoad("load", withDefaults("7", "null"), keepNulls)).containsExactly("a@1000=7000");
    }

    @Test
    @ExpectedToFail(value = "the transform may have failed on an ignored null", withExceptions = AssertionError.class)
    void norOneThatItHasRenamedToo() {
        assertThat(scaledToLoad("note", withDefaults("1", "null"), true)).isEmpty();
    }

    private static List<String> scaledToLoad(String field, String sent, boolean keepNulls) {
        Map<String, String> settings = toldToKeepNulls();
        settings.put("value.converter." + Stages.NULLS_SETTING, String.valueOf(!keepNulls));
        Function<SchemaAndValue, SinkRecord> scale = given -> {
            Struct row = new Struct(given.schema())
                    .put("ts", 1L)
                    .put("dev", "a")
                    .put("load", (Long) ((Struct) given.value()).get(field) * 1000);
            return Sink.record(null, bytes(sent), SchemaAndValue.NULL, new SchemaAndValue(given.schema(), row), 0);
        };
        SchemaAndValue value = convert(settings, "value", sent);
        return new Sink(STREAM, settings, (_, _, edit) -> scale.apply(edit.apply(value))).put(scale.apply(value)).saved;
    }

    @Test
    void aTransformThatIgnoresTheSettingForNullsFillsNoneIn() {
        assertThat(behindAFillingTransform(toldToKeepNulls(), UTF_8, rerun -> rerun).saved)
                .containsExactly("a@1000=deleted", "a@1000=7");
    }

    @Test
    void norDoesItInBinaryData() {
        Map<String, String> said = toldToKeepNulls();
        said.put("value.converter", "com.example.Avro");
        // It begins with a zero, as what a schema registry frames does, so only its converter reads it.
        assertThat(behindAFillingTransform(said, UTF_16BE, rerun -> rerun).saved)
                .containsExactly("a@1000=deleted", "a@1000=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfItDropsOrFailsOnTheRecordWhenRunAgain(boolean fails) {
        Sink sink = behindAFillingTransform(toldToKeepNulls(), UTF_8, rerun -> (record, bytes, edit) -> {
            if (rerun.with(record, bytes, edit) != null && fails) {
                throw new IllegalStateException();
            }
            return null;
        });
        assertThat(sink.saved).containsExactly("a@1000=7");
        assertThat(sink.letters).singleElement().asString().contains("/load", "run again");
    }

    @Test
    void norIfTheConverterFailsWhenRunAgain() {
        Sink sink = behindAFillingTransform(toldToKeepNulls(), UTF_8, _ -> (_, _, _) -> {
            throw new IllegalStateException();
        });
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).hasSize(2).allMatch(why -> why.contains("run again"));
    }

    /** After a null, and a value that equals the default. */
    private static Sink behindAFillingTransform(
            Map<String, String> settings, Charset encoding, UnaryOperator<Rerun> fault) {
        Function<byte[], SchemaAndValue> converter =
                bytes -> convert(settings, "value", new String(bytes, encoding).replace('"', '\''));
        try (ReplaceField<SinkRecord> filling = new ReplaceField.Value<>()) {
            filling.configure(Map.of());
            BiFunction<byte[], SchemaAndValue, SinkRecord> transform = (bytes, value) -> {
                Converted whole = (Converted) Sink.record(null, bytes, SchemaAndValue.NULL, value, 0);
                return new Converted(whole.context(), filling.apply(whole));
            };
            Sink sink = new Sink(TABLE, settings, fault.apply((_, bytes, edit) -> {
                SchemaAndValue value = edit.apply(converter.apply(bytes));
                return value == null ? null : transform.apply(bytes, value);
            }));
            for (String value : List.of(withDefaults("null", "7"), withDefaults("7", "null"))) {
                byte[] bytes = value.replace('\'', '"').getBytes(encoding);
                sink.put(transform.apply(bytes, converter.apply(bytes)));
            }
            return sink;
        }
    }

    @Test
    void defaultsAreTakenOutAtAnyDepth() {
        Schema inner = SchemaBuilder.struct()
                .field("n", SchemaBuilder.int64().optional().defaultValue(7L).build())
                .build();
        Schema outer = SchemaBuilder.map(
                        Schema.STRING_SCHEMA, SchemaBuilder.array(inner).build())
                .build();
        Struct item = new Struct(inner);
        SchemaAndValue given = new SchemaAndValue(outer, Map.of("k", List.of(item)));
        SchemaAndValue copy = new Undefaulted().of(given);
        ConnectSchema.validateValue(copy.schema(), copy.value());
        assertThat(copy.schema().valueSchema().valueSchema().field("n").schema().defaultValue())
                .isNull();
        item.put("n", 7L);
        assertThat(new Undefaulted().of(given)).isNull();
    }

    /** As Avro's converter makes of a record that can hold another of its kind. */
    @Test
    void aSchemaThatContainsItselfStopsNothing() {
        SchemaBuilder schema = SchemaBuilder.struct()
                .optional()
                .field("ts", Schema.INT64_SCHEMA)
                .field("dev", Schema.STRING_SCHEMA);
        List.of("load", "note")
                .forEach(name -> schema.field(
                        name, SchemaBuilder.int64().optional().defaultValue(7L).build()));
        schema.field("parent", schema);
        Struct row = new Struct(schema).put("ts", 1L).put("dev", "a").put("load", 7L);
        SchemaAndValue value = new SchemaAndValue(schema, row);
        Map<String, String> settings = toldToKeepNulls();
        settings.put("value.converter", "com.example.Avro");
        Sink sink = new Sink(STREAM, settings, (record, _, edit) -> edit.apply(value) == null ? null : record);
        assertThat(sink.put(Sink.record(null, new byte[1], SchemaAndValue.NULL, value, 0)).saved)
                .containsExactly("a@1000=7");
    }

    private static Map<String, String> toldToKeepNulls() {
        return json(
                "transforms",
                "t",
                "transforms.t.type",
                "com.example.Reshape",
                "transforms.t." + Stages.NULLS_SETTING,
                "false",
                "value.converter." + Stages.NULLS_SETTING,
                "false");
    }

    @Test
    void aDefaultInAFieldThatATableIgnoresRefusesNothing() {
        Map<String, String> settings = json(
                "transforms",
                "t",
                "transforms.t.type",
                ReplaceField.Value.class.getName(),
                "transforms.t.renames",
                "note:remark");
        assertThat(saved(settings, "'a'", withDefaults("5", "null"))).containsExactly("a@1000=5");
    }

    private static String withDefaults(String load, String note) {
        return ("{'schema':{'type':'struct','fields':[{'field':'ts','type':'int64'},{'field':'dev','type':'string'},"
                        + "{'field':'load',SEVEN},{'field':'note',SEVEN}]},'payload':{'ts':1,'dev':'a','load':" + load
                        + ",'note':" + note + "}}")
                .replace("SEVEN", "'type':'int64','optional':true,'default':7");
    }

    /** Under another maker's transform, which the sink can run again. */
    private static Sink withLoadOf(String sent, Function<Map<?, ?>, Object> load) {
        Map<String, String> settings = json("transforms", "t", "transforms.t.type", "com.example.Reshape");
        Function<byte[], SinkRecord> stages = bytes -> {
            Map<?, ?> fields = (Map<?, ?>)
                    convert(settings, "value", new String(bytes, UTF_8)).value();
            return Sink.record(
                    null,
                    bytes,
                    SchemaAndValue.NULL,
                    new SchemaAndValue(null, Map.of("ts", 1, "dev", "a", "load", load.apply(fields))),
                    2000);
        };
        return new Sink(STREAM, settings, (_, bytes, _) -> stages.apply(bytes)).put(stages.apply(bytes(sent)));
    }

    private static Sink afterAnotherMakers(String sent, String result) {
        Map<String, String> settings = json("transforms", "t", "transforms.t.type", "com.example.Reshape");
        return new Sink(STREAM, settings)
                .put(Sink.record(null, bytes(sent), SchemaAndValue.NULL, convert(settings, "value", result), 2000));
    }

    @Test
    void aDayBeginsInTheStreamsZone() {
        String value = withSchema("'int32','name':'org.apache.kafka.connect.data.Date'", "int64", ROW);
        assertThat(new Sink(STREAM, Map.of()).put(parsed(null, value)).saved)
                .containsExactly("a@" + 29 * 3_600_000 + "=5");
    }

    @Test
    void aTombstonesKeyIsReadAsAValueIs() {
        for (String key : List.of("{'dev':1.10}", " {'dev':'1.10'}\n", "\uFEFF{'dev':'1.10'}", "1.10")) {
            Sink sink = new Sink(TABLE, Map.of()).put(raw(bytes(key), null), parsed(key, null));
            assertThat(sink.saved).as(key).containsExactly("1.10@2000=deleted", "1.10@2000=deleted");
        }
        assertThat(new Sink(TABLE, Map.of()).put(raw(new byte[] {'a', (byte) 0xE9}, null)).letters)
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "a text key has the same bytes", withExceptions = AssertionError.class)
    void aRawAvroKeyDeletesNoOtherKey() {
        byte[] avroOf25 = {25 << 1};
        assertThat(new Sink(TABLE, Map.of()).put(raw(avroOf25, null)).saved).doesNotContain("2@2000=deleted");
    }

    @Test
    void aDefaultInBinaryDataIsRefusedWhereItMayStandForANull() {
        byte[] binary = {0, 0, 0, 0, 1, 2};
        Map<String, String> keepNulls = Map.of(
                "key.converter",
                "Avro",
                "key.converter.ignore.default.for.nullables",
                "true",
                "value.converter",
                "Avro",
                "value.converter.ignore.default.for.nullables",
                "true");
        for (SchemaBuilder dev :
                List.of(SchemaBuilder.string(), SchemaBuilder.string().optional())) {
            Schema schema = SchemaBuilder.struct()
                    .field("ts", Schema.INT64_SCHEMA)
                    .field("dev", dev.defaultValue("a").build())
                    .field("load", Schema.INT64_SCHEMA)
                    .build();
            SchemaAndValue row = new SchemaAndValue(
                    schema, new Struct(schema).put("ts", 1L).put("dev", "a").put("load", 5L));
            SinkRecord[] records = {
                Sink.record(binary, binary, row, row, 1000), Sink.record(binary, null, row, SchemaAndValue.NULL, 2000)
            };
            assertThat(new Sink(TABLE, Map.of()).put(records).letters).hasSize(dev.isOptional() ? 2 : 0);
            assertThat(new Sink(TABLE, keepNulls).put(records).saved).containsExactly("a@1000=5", "a@2000=deleted");
        }
    }

    @Test
    void aConvertedRecordSavesWhatItsOwnBytesWouldOrIsRefused() {
        Random random = new Random(1);
        List<String> values = List.of(
                "5",
                "0",
                "-7",
                "300",
                "70000",
                "4294967297",
                "18446744073709551615",
                "'12'",
                "2.5",
                "true",
                "9007199254740993.0");
        for (int round = 0; round < 1000; round++) {
            List<String> rows = IntStream.range(0, 1 + random.nextInt(4) / 3)
                    .mapToObj(row -> "{'ts':%d,'dev':%s,'load':%s}"
                            .formatted(
                                    row,
                                    random.nextBoolean() ? "'a'" : values.get(random.nextInt(values.size())),
                                    values.get(random.nextInt(values.size()))))
                    .toList();
            Sink truth = new Sink(STREAM, Map.of()).put(raw(null, bytes(String.join("\n", rows))));
            String type = "int" + (8 << random.nextInt(4));
            assertThat(new Sink(STREAM, Map.of()).put(parsed(null, String.join("\n", rows))).saved)
                    .isEqualTo(truth.saved);
            for (Sink sink : List.of(
                    new Sink(STREAM, UNWRAP)
                            .put(unwrapped(rows.stream()
                                    .map(row -> "{'data':" + row + "}")
                                    .collect(Collectors.joining("\n")))),
                    new Sink(STREAM, Map.of())
                            .put(parsed(
                                    null,
                                    rows.stream()
                                            .map(row -> withSchema("'int64'", type, row))
                                            .collect(Collectors.joining("\n")))))) {
                assertThat(sink.saved)
                        .as("%s as %s", rows, type)
                        .isEqualTo(sink.letters.isEmpty() ? truth.saved : List.of());
            }
        }
    }
}
