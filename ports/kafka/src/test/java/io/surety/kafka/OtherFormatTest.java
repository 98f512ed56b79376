package io.surety.kafka;

import static io.surety.kafka.ConversionTest.ROW;
import static io.surety.kafka.ConversionTest.STREAM;
import static io.surety.kafka.ConversionTest.TABLE;
import static io.surety.kafka.ConversionTest.json;
import static io.surety.kafka.ConversionTest.letter;
import static io.surety.kafka.ConversionTest.raw;
import static io.surety.kafka.ConversionTest.saved;
import static io.surety.kafka.ConversionTest.withDefaults;
import static io.surety.kafka.Sink.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.TimestampConverter;
import org.junit.jupiter.api.Test;

/** Records that go through another maker's converter. */
class OtherFormatTest {
    /** It begins with a zero, as what a schema registry frames does. */
    private static final String BINARY = "\0\0\0\0\1\2";

    private static final String KEEP_NULLS = ".converter." + Parsing.AVRO_NULLS_SETTING;

    private static SchemaAndValue parsed(byte[] json, Map<String, ?> settings) {
        try (JsonConverter converter = new JsonConverter()) {
            converter.configure(settings, false);
            return converter.toConnectData("in", json);
        }
    }

    private static SchemaAndValue parsed(byte[] json) {
        return parsed(json, Map.of("schemas.enable", false));
    }

    private static Worker making(String made) {
        return json().converter("value", _ -> parsed(bytes(made)));
    }

    private static Worker avro(String made, boolean keepsNulls) {
        return json().converter("value", _ -> parsed(bytes(made), Map.of(Parsing.NULLS_SETTING, !keepsNulls)))
                .set("value" + KEEP_NULLS, "" + keepsNulls);
    }

    @Test
    void binaryDataThatBeginsAsJsonDoesIsItsConvertersToRead() {
        for (String own : List.of("'00:1b:44:11:3a:b7'00:1b", "''2", "{}2", "[]2", "[2]2", "null 2")) {
            assertThat(saved(making(ROW), null, own)).as(own).containsExactly("a@1000=5");
        }
    }

    @Test
    void whatItMakesOfJsonCounts() {
        assertThat(saved(making(ROW.replace("5", "5000")), null, ROW)).containsExactly("a@1000=5000");
        assertThat(saved(making(ROW), null, "{'data':" + ROW + "}")).containsExactly("a@1000=5");
        String next = ROW.replace("'a'", "'b'");
        assertThat(saved(making("[" + ROW + "," + next + "]"), null, ROW + " " + next))
                .containsExactly("a@1000=5", "b@1000=5");
        String sim = "89490200001234567890";
        assertThat(saved(making(ROW.replace("'a'", "'" + sim + "'")), null, ROW.replace("'a'", sim)))
                .containsExactly(sim + "@1000=5");
    }

    @Test
    void soDoesTheKeyThatItMakesForATombstone() {
        assertThat(saved(json().converter("key", _ -> parsed(bytes("{'dev':'a'}"))), "{'dev':'A'}", null))
                .containsExactly("a@2000=deleted");
    }

    @Test
    void itIsNotPassedOverForSeveralLinesNorLosesOne() {
        String lines = ROW + "\n" + ROW.replace("'a'", "'b'");
        for (String made : List.of(ROW, ROW.replace("5", "5000"))) {
            assertThat(letter(making(made), null, lines)).contains("first JSON value");
        }
        assertThat(letter(making("[" + ROW + "]"), null, "[" + ROW + "]\n[" + ROW + "]"))
                .contains("first JSON value");
    }

    @Test
    void aNumberThatItMayHaveCastIsRefusedInAColumnOrBeforeAnyTransform() {
        Worker parsing = json().converter("value", OtherFormatTest::parsed).converter("key", OtherFormatTest::parsed);
        String wrapped = ROW.replace("5", "18446744073709551621");
        assertThat(letter(parsing, null, wrapped)).contains("column load", "may have cast it");
        assertThat(saved(making(ROW), null, wrapped.replace("load", "w")))
                .as("renamed")
                .isEmpty();
        assertThat(saved(making(ROW.replace("5", "5000")), null, wrapped))
                .as("scaled")
                .isEmpty();
        assertThat(saved(parsing, null, ROW.replace("'a'", "2.10"))).isEmpty();
        assertThat(saved(parsing, "{'dev':2.10}", null)).isEmpty();
        String ignored = ROW.replace("5", "5,'sim':89490200001234567890");
        assertThat(saved(parsing, null, ignored)).containsExactly("a@1000=5");
        assertThat(letter(parsing.thenOther(row -> row), null, ignored)).contains("field sim");
    }

    @Test
    void soIsADefaultThatItMayHavePutForANull() {
        assertThat(letter(avro(withDefaults("null", "1"), false), null, BINARY))
                .contains("column load", Parsing.AVRO_NULLS_SETTING);
        assertThat(saved(avro(withDefaults("5", "null"), false), null, BINARY)).containsExactly("a@1000=5");
        assertThat(letter(avro(withDefaults("5", "null"), false).thenOther(row -> row), null, BINARY))
                .contains("field note", Parsing.AVRO_NULLS_SETTING);
    }

    @Test
    void aColumnThatMayBeNullIsNotGuessed() {
        StreamSchema noted = STREAM.withNullable(List.of(new Column("note", ColumnType.BIGINT)));
        Sink sink = avro(withDefaults("5", "7"), false).put(noted, null, BINARY);
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).singleElement().asString().contains("column note", "in doubt");
    }

    @Test
    void onceItKeepsNullsNoTransformFillsOneIn() {
        for (String load : List.of("null", "7")) {
            Worker worker = avro(withDefaults(load, "null"), true)
                    .then(ReplaceField.Value.class)
                    .then(TimestampConverter.Value.class, "field", "load", "target.type", "unix");
            assertThat(saved(worker, "'a'", BINARY)).containsExactly(load.equals("7") ? "a@1000=7" : "a@1000=deleted");
        }
    }

    @Test
    void aDefaultInBinaryDataIsRefusedWhereItMayStandForANull() {
        for (SchemaBuilder dev :
                List.of(SchemaBuilder.string(), SchemaBuilder.string().optional())) {
            Schema schema = SchemaBuilder.struct()
                    .field("ts", Schema.INT64_SCHEMA)
                    .field("dev", dev.defaultValue("a").build())
                    .field("load", Schema.INT64_SCHEMA)
                    .build();
            SchemaAndValue row = new SchemaAndValue(
                    schema, new Struct(schema).put("ts", 1L).put("dev", "a").put("load", 5L));
            Worker worker = new Worker().converter("key", _ -> row).converter("value", _ -> row);
            assertThat(saved(worker, BINARY, BINARY)).hasSize(dev.isOptional() ? 0 : 1);
            assertThat(saved(worker, BINARY, null)).hasSize(dev.isOptional() ? 0 : 1);
            worker.set("key" + KEEP_NULLS, "true", "value" + KEEP_NULLS, "true");
            assertThat(saved(worker, BINARY, BINARY)).containsExactly("a@1000=5");
            assertThat(saved(worker, BINARY, null)).containsExactly("a@2000=deleted");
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
        SchemaAndValue copy = new Undefaulted().of(new SchemaAndValue(outer, Map.of("k", List.of(new Struct(inner)))));
        ConnectSchema.validateValue(copy.schema(), copy.value());
        assertThat(copy.schema().valueSchema().valueSchema().field("n").schema().defaultValue())
                .isNull();
    }

    /** As Avro's converter makes of a record that can hold another of its kind. */
    @Test
    void aSchemaThatContainsItselfStopsNothing() {
        SchemaBuilder schema = SchemaBuilder.struct()
                .optional()
                .field("ts", Schema.INT64_SCHEMA)
                .field("dev", Schema.STRING_SCHEMA)
                .field("load", SchemaBuilder.int64().optional().defaultValue(7L).build());
        schema.field("parent", schema)
                .field("children", SchemaBuilder.array(schema).optional().build());
        Struct parent = new Struct(schema).put("ts", 0L).put("dev", "p");
        Struct row = new Struct(schema)
                .put("ts", 1L)
                .put("dev", "a")
                .put("load", 7L)
                .put("parent", parent)
                .put("children", List.of(parent));
        Worker worker = json().converter("value", _ -> new SchemaAndValue(schema, row))
                .set("value" + KEEP_NULLS, "true")
                .then(ReplaceField.Value.class);
        assertThat(saved(worker, null, BINARY)).containsExactly("a@1000=7");
    }

    @Test
    void aRawAvroKeyDeletesNoOtherKey() {
        byte[] avroOf25 = {25 << 1};
        Sink sink = new Sink(TABLE, Map.of("value.converter", "com.example.Avro")).put(raw(avroOf25, null));
        assertThat(sink.saved).isEmpty();
        assertThat(sink.letters).singleElement().asString().contains("StringConverter");
        assertThat(saved(making(ROW).set("key.converter", StringConverter.class.getName()), "2", null))
                .containsExactly("2@2000=deleted");
    }

    /** They may hold the schema's id. */
    @Test
    void itGetsTheRecordsHeaders() {
        Converter inner = new StringConverter() {
            @Override
            public SchemaAndValue toConnectData(String topic, Headers headers, byte[] value) {
                return new SchemaAndValue(
                        Schema.INT8_SCHEMA, headers.lastHeader("id").value()[0]);
            }
        };
        Converter exact = new ExactConverter(inner, Parsing.ofClass("com.example.Avro", Map.of()), false, true);
        assertThat(exact.toConnectData("in", new RecordHeaders().add("id", new byte[] {2}), new byte[1])
                        .value())
                .isEqualTo((byte) 2);
    }
}
