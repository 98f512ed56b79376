package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.storage.SlideLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The logs were written by the last build with format 4. Each line has an entry, and what that build made of it. */
class StoredLogTest {
    @Test
    void aLogWithChangesOfEveryTermAndLoansAcrossClosesReplaysToTheVerdictsThatItGave() throws IOException {
        assertThat(replay("format-4.log", 2)).contains("FUTURE", "DEFERRED", "DUPLICATE", "OVER_RATE");
    }

    /** Its fleet falls silent as it goes live, while young, while small, and at last while large enough to be held. */
    @Test
    void aLogWithSilencesReplaysToTheVerdictsThatItGave() throws IOException {
        var _ = replay("format-4-silences.log", 1);
    }

    private static String replay(String file, int partitions) throws IOException {
        TestStream stream = new TestStream(1, TestStream.PLUGS, partitions);
        SlideLog log = SlideLog.open(stream.host.disk(), "replay", stream.host.loop());
        PartitionMachine machine =
                new PartitionMachine(stream.specs.getFirst(), () -> log, TestSpills::unwanted, stream, 0);
        List<String> lines = Files.readAllLines(Path.of("src/test/stored", file));

        for (int index = 0; index < lines.size(); index++) {
            String[] parts = lines.get(index).split(" ", 2);
            assertThat(outcome(machine, index, Base64.getDecoder().decode(parts[0])))
                    .as("entry %d", index)
                    .isEqualTo(parts[1]);
        }
        return String.join("", lines);
    }

    private static String outcome(PartitionMachine machine, int index, byte[] entry) {
        StringBuilder text = new StringBuilder();
        for (Object result : ((PartitionMachine.Results) machine.apply(index, entry)).byCommand()) {
            if (result instanceof Ruling.Judged judged) {
                text.append(Arrays.toString(judged.rows())).append(judged.findings());
            }
        }
        return text + " closed " + machine.store().closedThrough() + " floor "
                + machine.store().floor();
    }
}
