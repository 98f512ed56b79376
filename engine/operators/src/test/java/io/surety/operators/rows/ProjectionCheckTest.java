package io.surety.operators.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.plan.Stage;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProjectionCheckTest {
    @Test
    void aShareOfACountCannotFailAndSoCostsThePartitionsNothing() throws IOException {
        String voltline = Files.readString(Path.of("../../examples/voltline.yaml"));

        assertThat(checkedStages(voltline)).isEmpty();
        assertThat(checkedStages(
                        voltline.replace("/ COUNT(*) AS share", "/ COUNT(*) FILTER (WHERE plug > 1) AS share")))
                .hasSize(2);
    }

    private static List<Stage> checkedStages(String manifest) {
        return ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())).tasks().stream()
                .flatMap(task -> ProjectionCheck.stagesOf(task.plan()).stream())
                .toList();
    }
}
