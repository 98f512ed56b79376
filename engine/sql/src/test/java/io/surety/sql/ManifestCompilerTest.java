package io.surety.sql;

import static io.surety.sql.Examples.NOTHING;
import static io.surety.sql.Examples.VOLTLINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestCompilerTest {
    @Test
    void fillsInTheDefaults() {
        StreamSchema schema = VOLTLINE.streams().getFirst().schema();
        assertThat(schema)
                .isEqualTo(new StreamSchema(
                        schema.columns(), 0, List.of(1, 2), -1, 1_000_000_000, null, 5000, 10_000, 600_000));
        assertThat(VOLTLINE.tasks()).extracting(TaskDefinition::retainMs).containsOnly(3_600_000L);
        assertThat(VOLTLINE.tasks())
                .extracting(TaskDefinition::contract)
                .containsExactly(
                        new Contract(0, 6000, null, 0),
                        new Contract(0, 6000, new Contract.Fallback(0.001, 0.75), 0),
                        new Contract(0, 6000, null, 0),
                        new Contract(0.001, 1000, new Contract.Fallback(0.01, 1), 0));
    }

    @Test
    void anEmojiMayLieAnywhereInAManifest() {
        for (int before = 1015; before < 1030; before++) {
            String text = "#" + "a".repeat(before) + "\uD83D\uDD0C\n" + "tasks: {}\n"
                    + Examples.text("voltline.yaml").replaceAll("(?s)\ntasks:.*", "");
            assertThat(ManifestCompiler.compile(text, VOLTLINE).streams()).isEqualTo(VOLTLINE.streams());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"voltline", "outage", "response-times", "plug-medians", "home-reports", "energy", "debs-2014"})
    void anExampleSurvivesRenderingAndStorage(String example) {
        Manifest streams = new Manifest(VOLTLINE.streams(), List.of());
        Manifest manifest = ManifestCompiler.compile(Examples.text(example + ".yaml"), streams);
        String json = ManifestCompiler.render(manifest);
        assertThat(ManifestCompiler.compile(json, streams)).isEqualTo(manifest);
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(manifest), Manifest.class))
                .isEqualTo(manifest);
        for (TaskDefinition task : manifest.tasks()) {
            StreamSchema schema = (manifest.streams().isEmpty() ? streams : manifest)
                    .streams()
                    .getFirst()
                    .schema();
            assertThat(ManifestCompiler.explain(task, schema))
                    .last()
                    .asString()
                    .contains(task.plan().columns().getFirst().name());
        }
    }

    @Test
    void aRunningTaskKeepsItsPlan() {
        Manifest again = ManifestCompiler.compile(Examples.text("voltline.yaml").replace("6s", "7s"), VOLTLINE);
        assertThat(again.tasks().getFirst().plan())
                .isSameAs(VOLTLINE.tasks().getFirst().plan());
        assertThat(again.tasks().getFirst().contract().ceilingMs()).isEqualTo(7000);
    }

    @Test
    void aLongerLatenessMustSuitTheRunningTasks() {
        String stream =
                Examples.text("voltline.yaml").replaceAll("(?s)tasks:.*", "").replace("lateness: 5s", "lateness: 6s");
        assertThatThrownBy(() -> ManifestCompiler.compile(stream, VOLTLINE))
                .hasMessageContainingAll("outliers_1h", "can never be met");
    }

    @Test
    void aSecondDocumentIsNamed() {
        assertThatThrownBy(() -> ManifestCompiler.compile("streams: {}\n---\ntasks: {}\n", NOTHING))
                .hasMessageContainingAll("line 3", "one YAML document");
    }

    @Test
    void aStreamKeepsTheMaxRateThatARunningTaskNeeds() {
        String stream =
                Examples.text("voltline.yaml").replaceAll("(?s)tasks:.*", "").replace("max_rate: 600000", "");
        assertThatThrownBy(() -> ManifestCompiler.compile(stream, VOLTLINE))
                .hasMessageContainingAll("fleet_now", "max_rate");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lateness: 5s       | latenes: 5s         | streams.readings.latenes: unknown field
            lateness: 5s       | lateness: 5         | streams.readings.lateness: must be a duration
            lateness: 5s       | lateness: 0.5ms     | streams.readings.lateness: must be a duration
            lateness: 5s       | lateness: 8d        | streams.readings.lateness: must be from 0s to 7d
            lateness: 5s       | ahead: 5s           | streams.readings.lateness: is missing
            lateness: 5s       | time: ts            | line 11
            lateness: 5s       | lateness: [         | line
            below: 0.95        | below: 95           | outage.below: must be a number from 0 to 1
            below: 0.95        | below: 0            | outage.below: must be more than 0
            below: 0.95        | under: 0.95         | outage.under: unknown field
            below: 0.95        | senders: all        | outage.senders: must be
            lateness: 15m      | lateness: 5s        | outage.lateness: must be longer than the stream's lateness of 5s
            lateness: 15m      | lateness: 2d        | outage.lateness: must be from 0s to 1d
            DECIMAL(9,3)       | DECIMAL(19,3)       | columns.load: DECIMAL(p,s) needs
            DECIMAL(9,3)       | DOUBLE              | columns.load: unknown type DOUBLE
            DECIMAL(9,3)       | VARCHAR             | columns.load: a column that is not the time or a key
            plug: BIGINT       | HOME: BIGINT        | columns.HOME: SQL ignores case
            plug: BIGINT       | window_end: BIGINT  | columns.window_end: this name is kept
            [home, plug]       | [home, socket]      | key[1]: must be one of ts, home, plug, load
            [home, plug]       | [home, home]        | key[1]: column home is already
            [home, plug]       | [load]              | must be BIGINT or VARCHAR
            [home, plug]       | []                  | key: must name 1 to 8
            time: ts           | time: load          | time: column load is DECIMAL(9,3), but must be TIMESTAMP
            clock: wall        | clock: sun          | clock: must be one of wall, manual
            clock: wall        | time_zone: Mars     | unknown time zone Mars
            max_rate: 600000   | max_rate: 1.5       | max_rate: must be a whole number
            max_rate: 600000   | ahead: 1s           | fleet_now.contract.ceiling: can never be met
            outliers_1h:       | out/liers:          | tasks.out/liers: a name is
            quality: exact     | quality: good       | quality: must be exact
            ceiling: 6s        | ceiling: 5s         | outliers_1h.contract.ceiling: can never be met
            AS fleet_median\\n  | , MAX(load)\\n      | needs a query of global quantiles only
            {rank_error: 0.01} | {rank_error: 1e-4}  | fallback.rank_error: must be at least
            {rank_error: 0.01} | {}                  | fallback: needs a rank_error
            min_coverage: 0.75 | min_coverage: 75    | min_coverage: must be a number from 0 to 1
            """)
    void namesThePlaceOfAMistake(String right, String wrong, String detail) {
        String text = Examples.text("voltline.yaml");
        int at = right.endsWith("\\n") ? text.lastIndexOf(right.translateEscapes()) : text.indexOf(right);
        String broken = text.substring(0, at)
                + wrong.translateEscapes()
                + text.substring(at + right.translateEscapes().length());
        assertThatThrownBy(() -> ManifestCompiler.compile(broken, NOTHING))
                .hasMessageContaining(detail)
                .isInstanceOfSatisfying(
                        SuretyException.class, error -> assertThat(error.code()).isEqualTo(ErrorCode.INVALID_MANIFEST));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "hello",
                "[1]",
                "streams: 3",
                "tasks: {a: 1}",
                "streams: {}\n---\ntasks: {}",
                "\0",
                "? [a]\n: b"
            })
    void refusesWhatIsNoManifest(String text) {
        assertThatThrownBy(() -> ManifestCompiler.compile(text, NOTHING)).isInstanceOf(SuretyException.class);
    }
}
