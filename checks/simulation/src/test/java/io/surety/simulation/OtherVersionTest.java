package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.surety.mesh.Messenger;
import io.surety.protocol.bytes.ByteWriter;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class OtherVersionTest {
    @Test
    void aPeerOfAnotherVersionIsNamedInTheLogEveryTenSeconds() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        Logger logger = (Logger) LoggerFactory.getLogger(Messenger.class);
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        log.start();
        logger.addAppender(log);
        logger.setLevel(Level.ERROR);
        byte[] ping = new ByteWriter()
                .putByte(2)
                .putByte(Messenger.Kind.PING.ordinal())
                .putLong(1)
                .putString("laggard")
                .putString(cluster.id(0))
                .toBytes();

        for (int sent = 0; sent < 150; sent++) {
            cluster.simulation().network().forge(cluster.machine(0).address(), ping);
            cluster.simulation().runFor(100);
        }

        logger.detachAppender(log);
        assertThat(log.list)
                .map(ILoggingEvent::getFormattedMessage)
                .hasSize(2)
                .allMatch(line -> line.startsWith("node laggard sends messages of version 2"));
        assertThat(cluster.status(0).serving()).isTrue();
    }
}
