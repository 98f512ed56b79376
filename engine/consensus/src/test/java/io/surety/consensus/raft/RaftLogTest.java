package io.surety.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    private final Pages pages = new Pages();

    @Test
    void logsThatSharePagesGiveBackEveryCommandThroughTrimsAndRestarts() {
        pages.keepAtMost(1 << 20);
        Random random = new Random(1);
        List<RaftLog> logs =
                List.of(new RaftLog(Position.START, List.of(), pages), new RaftLog(Position.START, List.of(), pages));
        for (int step = 0; step < 2_000; step++) {
            int which = random.nextInt(2);
            RaftLog log = logs.get(which);
            long index = log.last().index() + 1;
            Entry entry = new Entry(new Position(1, index), new Entry.Command(command(which, index)));
            log.add(entry);
            log.shelve(entry);
            if (random.nextInt(100) == 0) {
                log.restartAt(new Position(1, index + 5));
            } else if (random.nextInt(4) == 0) {
                log.trim(random.nextLong(log.trimmedIndex(), index + 1));
            }
            for (Entry kept : log.after(log.trimmedIndex(), Integer.MAX_VALUE)) {
                assertThat(((Entry.Command) kept.content()).bytes()).isEqualTo(command(which, kept.index()));
            }
        }
    }

    @Test
    void aSparePageIsKeptOnlyWhileItIsNeeded() {
        pages.keepAtMost(1 << 20);
        byte[] page = pages.take();
        pages.give(page);
        pages.dropUnused();
        assertThat(pages.take()).isSameAs(page);

        pages.give(page);
        pages.dropUnused();
        pages.dropUnused();
        assertThat(pages.take()).isNotSameAs(page);
    }

    private static byte[] command(int log, long index) {
        Random random = new Random(2 * index + log);
        byte[] bytes = new byte
                [List.of(10, Pages.BYTES, random.nextInt(3 * Pages.BYTES)).get(random.nextInt(3))];
        random.nextBytes(bytes);
        return bytes;
    }
}
