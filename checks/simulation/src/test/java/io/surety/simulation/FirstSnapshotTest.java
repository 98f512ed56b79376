package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class FirstSnapshotTest {
    @Test
    void oneThatWasNeverTakenIsNotCalledMissing() {
        TightCluster tight = new TightCluster(3, 1L << 30, 1);
        SimulatedCluster cluster = tight.homes.cluster;
        cluster.machine(2).kill();
        tight.homes.run(3);
        tight.send("meters", 0, 0, 300_000);
        cluster.machine(2).setHeapBytes(16 << 20);
        cluster.restart(2);

        assertThat(loggedByLeaders(() -> tight.homes.run(10)))
                .anyMatch(line -> line.contains("its snapshot"))
                .noneMatch(line -> line.contains("missing or damaged"));
    }

    /** Other tests log at the same time, on other threads. */
    private static List<String> loggedByLeaders(Runnable work) {
        List<String> lines = new ArrayList<>();
        Thread own = Thread.currentThread();
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                if (own.equals(Thread.currentThread())) {
                    lines.add(event.getFormattedMessage());
                }
            }
        };
        appender.start();
        Logger logger = (Logger) LoggerFactory.getLogger("io.surety.consensus.replica.FollowerLink");
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
        work.run();
        logger.setLevel(null);
        logger.detachAppender(appender);
        return lines;
    }
}
