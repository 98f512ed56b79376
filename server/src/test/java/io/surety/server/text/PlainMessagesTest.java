package io.surety.server.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainMessagesTest {
    private static final int VARIANTS = 5_000;
    private static final String DAMAGE = ",;|\t \r\n\"'{}[]:.-+eE=#019aT\\\0\u00A0\u00C3";

    /** In a payload, ~ is a line's end. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CSV    | [] | ts,home,room,load~1800000000,7,hall,41.5~2027-01-15 09:00:01Z,-8,a b,1.250~
            CSV    | [] | Load,x,room,ts,home~1,2,3,4,5
            NDJSON | [] | {"ts":1,"home":7,"room":"hall","load":-0}~{"x":null,"load":"2.5","room":1e3,"home":8,"ts":2}~
                   | [{topic: "t/{home}", csv: [ts, room, _, load]}] | 1,hall,5,41.5~2,den,6,1.500
                   | [{topic: "t/{home}", json: {room: "*", load: "/sw:*/w"}}] | {"ts":1,"sw:0":{"w":41},"sw:1":{"w":"2"},"x":nan}
                   | [{topic: "t/{room}", when: /w, json: {load: /w}}, {topic: t/+, when: /1, set: {room: a, home: 1}, json: {load: /1}}] | [{"ts":1,"home":2,"w":3},{"ts":4,"1":5},{"on":true},{"ts":6,"home":7,"w":8}]
            NDJSON | [{topic: "t/{room}", when: /w, json: {load: /w}}] | {"ts":1,"home":2,"w":3,"load":4}~{"ts":5,"home":6,"w":7}
            """)
    void whateverItTakesIsReadAsTheGeneralReaderWould(TextReader.Format ownFormat, String mqtt, String sample)
            throws IOException {
        StreamDefinition stream = ManifestCompiler.compile("""
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, room: VARCHAR, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home, room]
                    lateness: 5s
                    mqtt: %s
                """.formatted(mqtt), new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
        List<MappedMessages> mappings = stream.mqtt().stream()
                .map(mapping -> new MappedMessages(mapping, stream.schema()))
                .toList();
        PlainMessages plain = new PlainMessages(stream.schema());
        ReadingBatch batch = new ReadingBatch(stream.schema(), 0);
        Random random = new Random(1);
        for (int variant = 0; variant < VARIANTS; variant++) {
            int edits = variant % 4;
            String text = damaged(sample.replace('~', '\n'), edits, random);
            String[] topic = {"t", " " + variant};
            int before = batch.size();
            boolean taken = plain.read(
                    mappings, ownFormat, topic, ("1" + text + "1").getBytes(ISO_8859_1), 1, 1 + text.length(), batch);

            assertThat(taken || (edits > 0 && batch.size() == before)).as(text).isTrue();
            if (taken) {
                Chunk general = new MessageReader(stream.schema(), mappings, ownFormat, topic)
                        .read(text.getBytes(ISO_8859_1), 100)
                        .chunk();
                assertThat(general.invalid()).as(text).isEmpty();
                assertThat(rowsOf(batch, before)).as(text).isEqualTo(rowsOf(general.readings(), 0));
            }
        }
    }

    private static String damaged(String sample, int edits, Random random) {
        StringBuilder text = new StringBuilder(sample);
        for (int edit = 0; edit < edits; edit++) {
            int at = random.nextInt(text.length() + 1);
            int from = random.nextInt(sample.length());
            text.replace(
                    at,
                    at + random.nextInt(3),
                    switch (random.nextInt(4)) {
                        case 0 -> "";
                        case 1 -> sample.substring(from, Math.min(sample.length(), from + random.nextInt(12)));
                        default -> String.valueOf(DAMAGE.charAt(random.nextInt(DAMAGE.length())));
                    });
        }
        return text.toString();
    }

    private static List<List<Object>> rowsOf(ReadingBatch batch, int first) {
        return IntStream.range(first, batch.size())
                .mapToObj(row -> batch.valuesOf(row, IntStream.range(0, 4)))
                .toList();
    }
}
