package io.surety.server.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
    private static final String NOT_TAKEN = "not taken";
    private static final String DAMAGED = "the payload is not valid JSON";

    private StreamDefinition stream;
    private TextReader.Format ownFormat;

    private void map(String... mappings) {
        String manifest = """
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                    time: ts
                    key: [home]
                    lateness: 5s
                    mqtt: %s
                """.formatted(Stream.of(mappings)
                .map(fields -> "{topic: t, set: {home: 1}, " + fields + "}")
                .toList());
        stream = ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
    }

    /** The load of each reading, and then why each other row is invalid. The payload has ' for each ". */
    private List<String> read(String payload) throws IOException {
        List<MappedMessages> mappings = stream.mqtt().stream()
                .map(mapping -> new MappedMessages(mapping, stream.schema()))
                .toList();
        MessageRows rows = new MessageReader(stream.schema(), mappings, ownFormat, new String[] {"t"})
                .read(payload.replace('\'', '"').getBytes(UTF_8), 10);
        if (rows == null) {
            return List.of(NOT_TAKEN);
        }
        Chunk chunk = rows.chunk();
        return Stream.concat(
                        Arrays.stream(
                                        chunk.readings().longs(2),
                                        0,
                                        chunk.readings().size())
                                .mapToObj(Long::toString),
                        chunk.invalid().stream().map(run -> run.detail()))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'ts':1,'load':1,'w':41}\n{'ts':", "s':1}\n{'ts':1,'load':1,'w':41}"})
    void aDamagedLineDoesNotTakeTheMappingFromTheOthers(String payload) {
        ownFormat = TextReader.Format.NDJSON;
        map("when: /w, json: {load: /w}");
        assertThatThrownBy(() -> read(payload)).hasMessageContaining(DAMAGED);
    }

    @Test
    void jsonIsNotPassedOnToBeReadAsCsv() throws IOException {
        map("when: /w, json: {load: /w}", "csv: [_, load, _], time: arrival");
        assertThat(read("255,128,0")).containsExactly("128");
        assertThat(read("{'rgb':[255,128,0]}")).containsExactly(NOT_TAKEN);
        assertThatThrownBy(() -> read("{'rgb':[255,128,0")).hasMessageContaining(DAMAGED);
    }

    @Test
    void aStarThatFindsNoMemberRefusesTheObjectUnlessThereIsNothingToRead() throws IOException {
        map("json: {load: '/plugs/sw:*/w'}");
        assertThat(read("{'ts':1,'plugs':{'pm:0':{'w':41}}}"))
                .containsExactly("column load: /plugs/sw:*/w is missing or null");
        assertThat(read("{'ts':1,'plugs':{}} {'ts':1,'plugs':[]}")).isEmpty();
    }

    @Test
    void withAConditionItPassesTheObjectOn() throws IOException {
        map("when: /ts, json: {load: '/sw:*/w'}", "when: /ts, json: {load: '/pm:*/w'}");
        assertThat(read("{'ts':1,'pm:0':{'w':41}}")).containsExactly("41");
        assertThat(read("{'ts':1}")).containsExactly(NOT_TAKEN);
    }

    @Test
    void aStarStandsForWhatAnyPointerFinds() throws IOException {
        map("json: {ts: /t/*, load: /w/*}");
        String noTime = "column ts: /t/* is missing or null";
        assertThat(read("{'t':[1],'w':[41,100]}")).containsExactly("41", noTime);
        assertThat(read("{'t':[],'w':41}")).containsExactly(noTime);
    }

    @Test
    void digitsBesideANameAreANameToo() throws IOException {
        map("when: /1, json: {load: /1}");
        assertThat(read("[{'ts':1,'1':41}]")).containsExactly("41");
        assertThat(read("[{'ts':1,'1':41},{'ts':2,'1':42}]")).containsExactly("41", "42");
    }
}
