package io.surety.stages.shared;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamGraph;
import io.surety.dataflow.load.Weight;
import io.surety.platform.Loop;
import java.util.List;
import java.util.Map;

/** A replica of one part of the dataflow on this node. Its methods run on its loop. */
public interface Hosted {
    Loop loop();

    /** Brings it in line with a new control state, and that state's graphs by the id of their stream. */
    void update(ControlState state, Map<Long, StreamGraph> graphs);

    /** Why it is not yet a full, current copy. */
    List<String> waitingFor();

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
