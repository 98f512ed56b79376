package io.surety.control.patch;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import org.jspecify.annotations.Nullable;

/** A later control state. With a patch, the update has no map, and only a holder of the patch's base can read it. */
public record StateChange(
        ControlState.Update update, @Nullable MapPatch patch) {
    public static StateChange between(ClusterMap known, ControlState later) {
        return new StateChange(
                later.since(later.version()),
                later.map().version() == known.version() ? null : MapPatch.between(known, later.map()));
    }

    public ControlState.Update after(ClusterMap known) {
        return patch == null ? update : update.with(patch.applyTo(known)).since(-1);
    }
}
