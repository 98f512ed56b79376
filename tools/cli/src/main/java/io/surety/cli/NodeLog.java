package io.surety.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import org.slf4j.LoggerFactory;

/** Writes a node's log on a thread of its own, so that a hung disk or a full pipe stops no loop, and no halt. */
final class NodeLog {
    /** Past this many, new lines are dropped. */
    private static final int MAX_WAITING_LINES = 8_192;

    private static final int FLUSH_PATIENCE_MS = 2_000;

    private final AsyncAppender queue = new AsyncAppender();

    NodeLog() {
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        queue.setContext(root.getLoggerContext());
        queue.setQueueSize(MAX_WAITING_LINES);
        queue.setDiscardingThreshold(0);
        queue.setNeverBlock(true);
        queue.setMaxFlushTime(FLUSH_PATIENCE_MS);
        for (var appenders = root.iteratorForAppenders(); appenders.hasNext(); ) {
            Appender<ILoggingEvent> appender = appenders.next();
            queue.addAppender(appender);
            root.detachAppender(appender);
        }
        queue.start();
        root.addAppender(queue);
    }

    /** A second caller waits too, or it would end the process before the first one's reason is written. */
    synchronized void finish() {
        queue.stop();
    }
}
