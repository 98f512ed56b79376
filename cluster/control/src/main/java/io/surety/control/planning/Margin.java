package io.surety.control.planning;

import io.surety.api.Redundancy;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Part;
import io.surety.dataflow.load.NodeLoad;
import java.util.List;
import java.util.stream.Stream;

/** How many more nodes could be lost at once, whichever they were, with nothing saved lost and results going on. */
public final class Margin {
    private Margin() {}

    /** Never more than the setting, since slides are safe on no more disks than that needs. */
    public static int of(ClusterMap map, Loads loads) {
        int spareNodes =
                loads.nodes().size() - Redundancy.majorityOf(map.nodes().size());
        int least = Part.allOf(map).stream().mapToInt(part -> of(part, loads)).reduce(spareNodes, Math::min);
        return Math.clamp(least, 0, map.redundancy().survive());
    }

    private static int of(Part part, Loads loads) {
        List<String> replicas = part.placement().replicas();
        if (!part.started()) {
            return (int) replicas.stream().filter(loads::answered).count() - Redundancy.majorityOf(replicas.size());
        }
        int spareWarm = loads.readyAmong(part, part.placement().computing()) - 1;
        if (part.group() == null) {
            return spareWarm;
        }
        // While its members change, a group may vote as the map says or as any of its logs does.
        Stream<List<String>> logged = loads.current(part, replicas).map(NodeLoad.Replica::voters);
        return Stream.concat(Stream.of(replicas), logged)
                .mapToInt(voters -> (int) loads.current(part, voters).count() - Redundancy.majorityOf(voters.size()))
                .reduce(spareWarm, Math::min);
    }
}
