package io.surety.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
        MessageRows rows = new MessageReader(stream.schema())
                .read(
                        mappings,
                        ownFormat,
                        new String[] {"t"},
                        payload.replace('\'', '"').getBytes(ISO_8859_1),
                        10);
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
    void eachItemOfAnArrayGoesToTheFirstMappingThatReadsIt() throws IOException {
        String byItem = "when: /w, json: {load: /w}";
        String byStar = "when: /*/p, json: {ts: /*/ts, load: /*/p}";
        String array = "[{'ts':1,'w':41},{'ts':2,'p':42},{'ts':3,'w':43,'p':44},{'on':true}]";
        map(byItem, byStar);
        assertThat(read(array)).containsExactly("41", "42", "43");
        map(byStar, byItem);
        assertThat(read(array)).containsExactly("41", "42", "44");
        map(byStar, "when: /*/w, json: {ts: /*/ts, load: /*/w}");
        assertThat(read(array)).containsExactly("41", "42", "44");
    }

    @Test
    void theOtherItemsAreReadInTheStreamsOwnFormat() throws IOException {
        ownFormat = TextReader.Format.NDJSON;
        map("when: /*/p, json: {ts: /0/ts, load: /*/p}");
        assertThat(read("[{'ts':1},{'ts':2,'home':1,'load':41},{'p':42}]")).containsExactly("41", "42");
    }

    @Test
    void aMappingByPositionTakesTheWholeArrayUnlessItsItemsAreTaken() throws IOException {
        ownFormat = TextReader.Format.NDJSON;
        map("when: /w, json: {load: /w}", "json: {ts: /0, load: /1}");
        assertThat(read("[1,41,230]")).containsExactly("41");
        assertThat(read("[1,41,{'ts':2,'w':42}]")).containsExactly("41", "42");
        assertThat(read("[{'ts':2,'w':42}]")).containsExactly("42");
    }

    @Test
    void finalNulsAreNoPartOfTheText() throws IOException {
        map("when: /w, json: {load: /w}");
        assertThat(read("{'ts':1,'w':41}\0")).containsExactly("41");
        ownFormat = TextReader.Format.NDJSON;
        assertThat(read("{'ts':1,'home':1,'load':42}\n\0\0\0")).containsExactly("42");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"nan", " -inf ", "ovf", "", "007", "1.", "0x1F", "'K\u00FCche'", "'4\t1'", "'C:\\dir'", "1,'x':2"
            })
    void aFlawSpoilsOnlyTheRowsThatReadIt(String flawed) throws IOException {
        String payload = "{'ts':1,'x':" + flawed + ",'note':'a:b, \\'$1\\'','w':41,}";
        map("json: {load: /w}");
        assertThat(read(payload)).containsExactly("41");
        map("when: /x, json: {load: /x}");
        assertThat(read(payload)).singleElement().asString().startsWith("column load: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/x/w", "/x/*"})
    void aFlawOnTheWayToAValueIsNoStatus(String pointer) throws IOException {
        map("when: %s, json: {load: %<s}".formatted(pointer));
        assertThat(read("{'ts':1,'x':nan}")).containsExactly("column load: " + pointer + " is not valid JSON");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'ts':1,'w':41,5}",
                "{'ts':1,'w':1 000}",
                "{'ts':1,'w':4\0" + "1,'x':'cut\n}",
                "{'ts':1,'w':41}\0,'old':1}"
            })
    void damageThatCouldChangeAnotherValueSpoilsTheMessage(String payload) {
        map("json: {load: /w}");
        assertThatThrownBy(() -> read(payload)).hasMessageContaining(DAMAGED);
    }

    @Test
    void digitsBesideANameAreANameToo() throws IOException {
        map("when: /1, json: {load: /1}");
        assertThat(read("[{'ts':1,'1':41}]")).containsExactly("41");
        assertThat(read("[{'ts':1,'1':41},{'ts':2,'1':42}]")).containsExactly("41", "42");
    }
}
