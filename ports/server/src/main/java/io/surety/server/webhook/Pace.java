package io.surety.server.webhook;

import java.time.Duration;

/**
 * How long webhooks wait.
 *
 * @param look between looks at this node's duties
 * @param commit between commits of its cursors, which bounds what a node's loss repeats
 * @param reply for a whole exchange with a receiver
 * @param firstPause after a failure. It doubles with each further one.
 */
record Pace(Duration look, Duration commit, Duration reply, Duration firstPause) {
    static final Pace USUAL =
            new Pace(Duration.ofMillis(500), Duration.ofSeconds(5), Duration.ofSeconds(30), Duration.ofSeconds(1));
}
