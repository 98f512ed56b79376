package io.surety.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ReadingBatch;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NullableTextTest {
    private static final String COLUMNS = "ts: TIMESTAMP, home: BIGINT, load: BIGINT, volts: bigint null";

    @Test
    void aRowMayLeaveItOut() throws IOException {
        assertThat(read("", TextReader.Format.CSV, "ts,home,load,other\n1,1,1,9"))
                .containsExactly("null");
        assertThat(
                        read(
                                "",
                                TextReader.Format.CSV,
                                "volts,ts,home,load\n0,1,1,1\n,2,1,1\n7,3,1,\n-9223372036854775807,4,1,1\n9223372036854775807,5,1,1"))
                .containsExactly("0", "null", "-9223372036854775807", "9223372036854775807", "column load: is empty");
        assertThat(
                        read(
                                "",
                                TextReader.Format.NDJSON,
                                "{'ts':1,'home':1,'volts':7}\n{'ts':1,'home':1,'load':1,'rssi':2}\n{'ts':2,'home':1,'load':1,'volts':null}"))
                .containsExactly("null", "null", "column load: is missing");
    }

    @Test
    void theNumberThatStandsForNullIsRefused() throws IOException {
        assertThat(read("", TextReader.Format.CSV, "ts,home,load,volts\n1,1,1,-9223372036854775808"))
                .singleElement()
                .asString()
                .contains("out of range");
    }

    @Test
    void aMappingNeedNotFillIt() throws IOException {
        assertThat(read("{topic: t, csv: [ts, home, load]}", null, "1,1,1")).containsExactly("null");
        assertThat(read("{topic: t, json: {ts: /0, home: /1, load: /2}}", null, "[1,1,1]"))
                .containsExactly("null");
        assertThat(read(
                        "{topic: t, set: {home: 1, load: 1}, json: {volts: /v}}",
                        null,
                        "[{'ts':1,'v':-3},{'ts':2},{'ts':3,'v':true}]"))
                .containsExactly("-3", "null", "column volts: /v is neither a number nor a string");
    }

    @Test
    void onlyAStreamsLastValuesMayBeDeclaredNull() {
        assertThatThrownBy(() -> compile("streams", COLUMNS + ", amps: BIGINT", ""))
                .hasMessageContaining("come last");
        assertThatThrownBy(() -> compile("streams", "ts: TIMESTAMP, home: BIGINT NULL", ""))
                .hasMessageContaining("only a value");
        assertThatThrownBy(() -> compile("streams", COLUMNS + ", name: VARCHAR NULL", ""))
                .hasMessageContaining("BIGINT or DECIMAL");
        assertThatThrownBy(() -> compile("streams", COLUMNS + ", amps: BIGINT NOT NULL", ""))
                .hasMessageContaining("unknown type");
        assertThatThrownBy(() -> compile("tables", COLUMNS, "")).hasMessageContaining("leave out NULL");
    }

    private static StreamDefinition compile(String kind, String columns, String mapping) {
        String text = "%s: {s: {columns: {%s}, time: ts, key: [home], lateness: 5s, mqtt: [%s]}}"
                .formatted(kind, columns, mapping);
        return ManifestCompiler.compile(text, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
    }

    /** Each reading's volts as they are sent, and then why each other row is invalid. The payload has ' for each ". */
    private static List<String> read(String mapping, TextReader.Format ownFormat, String payload) throws IOException {
        StreamDefinition stream = compile("streams", COLUMNS, mapping);
        Chunk chunk = Objects.requireNonNull(new MessageReader(stream.schema())
                        .read(
                                stream.mqtt().stream()
                                        .map(each -> new MappedMessages(each, stream.schema()))
                                        .toList(),
                                ownFormat,
                                new String[] {"t"},
                                payload.replace('\'', '"').getBytes(UTF_8),
                                10))
                .chunk();
        ReadingBatch sent =
                ReadingBatch.decode(stream.schema(), chunk.readings().encode());
        return Stream.concat(
                        IntStream.range(0, sent.size())
                                .mapToObj(row -> sent.isNull(row, 3) ? "null" : "" + sent.longs(3)[row]),
                        chunk.invalid().stream().map(run -> run.detail()))
                .toList();
    }
}
