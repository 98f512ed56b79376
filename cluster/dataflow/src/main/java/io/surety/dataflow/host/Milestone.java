package io.surety.dataflow.host;

import io.surety.mesh.Links;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps from a slide's close to its result. With {@code -Dsurety.log.milestones=DEBUG}, each is logged as it ends. */
public enum Milestone {
    CLOSED,
    COMBINED,
    COLLECTED,
    TOTALLED,
    RANKED,
    /** Globals, and later the header. */
    DECIDED,
    GLOBALS_RECEIVED,
    /** A slide of a task's rows, or of another vertex. */
    ROWS_MADE,
    ROWS_COMPLETE,
    GATHERED,
    WRITTEN;

    /** logback.xml names it, wherever this class is. */
    private static final Logger LOG = LoggerFactory.getLogger("Milestone");

    /** The time is the cluster's, so the logs of several machines can be laid side by side. */
    public void passed(Links links, Object subject, long slide) {
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "{} {} slide {} at {}", this, subject, slide, links.clock().nowMs());
        }
    }
}
