package io.surety.cluster.services;

import io.surety.control.catalog.ControlState;
import io.surety.dataflow.load.Weight;
import io.surety.dataflow.load.Work;
import io.surety.platform.Loop;
import java.util.List;

/** A replica of one part of the dataflow on this node. Its methods run on its loop. */
public interface Hosted {
    Loop loop();

    /** The way to its loop for a step that only some tasks need. */
    default Loop loopFor(Work work) {
        return loop();
    }

    /** The way to its loop for a reader of old results. */
    default Loop loopForHistory() {
        return loop();
    }

    /** Brings it in line with a new control state. */
    void update(ControlState state);

    /** Why it is not yet a full, current copy. */
    List<String> waitingFor();

    /**
     * Those of its reasons that keep clients from its node. Work that every replica has before it is not among them.
     *
     * @param settled whether its node has caught up since it started, so that no operator is loading for that start
     */
    default List<String> lagsItsPeers(boolean settled) {
        return waitingFor();
    }

    /** Which of its operators are stopped for want of heap. Its data may be whole all the same. */
    default List<String> shortages() {
        return List.of();
    }

    /** Whether it is loading operators that nothing relies on yet. */
    default boolean isWarming() {
        return false;
    }

    /** Safe on any loop. */
    default Weight weight() {
        return Weight.NONE;
    }

    /** The committed members of its consensus group, if it has one. Safe on any loop. */
    default List<String> voters() {
        return List.of();
    }

    /** Stops it and deletes what it stored. */
    void delete();
}
