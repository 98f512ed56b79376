package io.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;

class IngestCommandTest {
    @Test
    void theAdviceToReplayCoversATablesRowsThatHaveNoTime() {
        assertThat(adviceFor("tables")).contains("--replay", "--set since=");
        assertThat(adviceFor("streams")).contains("--replay").doesNotContain("--set");
    }

    private static String adviceFor(String kind) {
        String text = kind
                + ": {homes: {columns: {home: BIGINT, since: TIMESTAMP, fuse: BIGINT}, time: since, key: [home], lateness: 5s, clock: manual}}";
        return IngestCommand.howToStart(ManifestCompiler.compile(text, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .schema());
    }
}
