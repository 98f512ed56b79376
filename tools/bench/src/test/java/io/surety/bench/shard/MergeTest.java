package io.surety.bench.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.surety.bench.Report;
import io.surety.bench.check.Answer;
import io.surety.bench.check.Task;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeTest {
    private static final long START = 5_000;
    private static final Plan PLAN = new Plan(4, Profile.MOVING, 60, 300, 20, 3, 3, 0, 4, 8, 0, START, 5, 8, 10, 1);
    /** The second in which shard 1 has its first eight plugs refused. */
    private static final long REFUSED = START + 15;

    private final StreamModel model = new StreamModel(0);

    MergeTest() {
        for (int shard = 0; shard < PLAN.shards(); shard++) {
            Trace trace = PLAN.trace(shard);
            for (long second = START; second < PLAN.lastEnd(); second++) {
                int first = shard == 1 && second == REFUSED ? 8 : 0;
                for (int plug = first; plug < PLAN.plugsSent(trace).applyAsInt(second); plug++) {
                    model.save(Reading.of(
                            trace.homeId(plug), trace.plugId(plug), second * 1000, trace.load(plug, second)));
                }
            }
        }
    }

    @Test
    void trueRecordsPassAndAResultTakesAsLongAsItsSlowestShare(@TempDir Path dir) throws IOException {
        List<ShardRecord> stored = new ArrayList<>();
        for (ShardRecord record : records().reversed()) {
            record.write(dir.resolve("record"));
            stored.add(ShardRecord.read(dir.resolve("record")));
        }
        assertThat(merge(stored).figures())
                .containsEntry("wrong", "0")
                .containsEntry("result_p50_ms", "3.0")
                .containsEntry("saved_per_s", "300")
                .containsEntry("server_cores", "1.50");
    }

    @Test
    void aWrongMedianAtAnyShardIsCaught() {
        List<ShardRecord> records = records();
        List<Answer> answers = records.getLast().tasks().getFirst().answers();
        Answer last = answers.removeLast();
        answers.add(new Answer(last.windowEnd(), last.label(), last.slideReadings(), OptionalLong.of(1), last.count()));
        assertThat(merge(records).figures()).containsEntry("wrong", "1");
    }

    @Test
    void aReadingThatWasSavedButNotCountedIsCaught() {
        assertThat(merge(List.of(record(0, true, false), record(1, true, false), record(2, true, false)))
                        .right())
                .isFalse();
    }

    @Test
    void aShardThatDidNotFinishFailsTheRun() {
        Report report = merge(List.of(record(0, true, false), record(1, true, true), record(2, false, false)));
        assertThat(report.right()).isFalse();
        assertThat(report.figures()).containsEntry("unfinished_shards", "1");
    }

    @Test
    void missingRepeatedAndForeignFilesAreRefused(@TempDir Path dir) throws IOException {
        List<ShardRecord> records = records();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Merge(records.subList(0, 2)))
                .withMessageContaining("[2]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Merge(List.of(records.get(0), records.get(1), records.get(1))));
        Path empty = Files.createFile(dir.resolve("empty"));
        assertThatIOException().isThrownBy(() -> ShardRecord.read(empty)).withMessageContaining("not a shard's record");
    }

    private static Report merge(List<ShardRecord> records) {
        return new Merge(records).report(_ -> {});
    }

    private List<ShardRecord> records() {
        return IntStream.range(0, PLAN.shards())
                .mapToObj(shard -> record(shard, true, shard == 1))
                .toList();
    }

    private ShardRecord record(int shard, boolean finished, boolean refused) {
        return new ShardRecord(
                ShardRecord.VERSION,
                PLAN,
                shard,
                Collections.nCopies(30, new ShardRecord.Second(100, 7, 0.5)),
                PLAN.tasks(shard).stream()
                        .map(task -> followed(task, 1000L * (shard + 1)))
                        .toList(),
                refused ? Map.of(REFUSED, new byte[] {-1}) : Map.of(),
                Map.of(7L, 10L),
                Map.of(),
                new ShardRecord.Outcome(finished, 0, 0, 0, 1, 0, 20, 0, List.of()));
    }

    private ShardRecord.Followed followed(Task task, long delayMicros) {
        List<Answer> answers = new ArrayList<>();
        for (long end = PLAN.firstEnd(); end <= PLAN.lastEnd(); end++) {
            Window window = model.window(end, task.windowSeconds());
            answers.add(new Answer(
                    end,
                    new Answer.Label(true, 0, true, 1, false, false),
                    model.window(end, 1).count(),
                    window.quantile(0.5),
                    OptionalLong.of(window.count())));
        }
        return new ShardRecord.Followed(task, answers, Collections.nCopies(answers.size(), delayMicros));
    }
}
