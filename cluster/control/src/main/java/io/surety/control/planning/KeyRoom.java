package io.surety.control.planning;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Part;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Open readings spill to fit the node that they move to, but keys cannot. A node that is full of them refuses all new ones. */
public final class KeyRoom {
    private KeyRoom() {}

    /** Throws unless the others have room for the keys on draining nodes. A node that did not answer is taken to have it. */
    public static void requireForDrains(ClusterMap map, Loads loads) {
        Map<String, Long> spareBytes = new TreeMap<>();
        map.nodes().forEach(node -> spareBytes.put(node.id(), loads.mostKeyBytes(node.id())));
        map.draining().forEach(spareBytes::remove);
        List<Part> largestFirst = Part.allOf(map).stream()
                .filter(part -> keyBytes(part, loads) > 0)
                .sorted(Comparator.comparingLong(part -> -keyBytes(part, loads)))
                .toList();
        for (Part part : largestFirst) {
            for (String node : part.placement().destination()) {
                spareBytes.computeIfPresent(node, (_, spare) -> spare - keyBytes(part, loads));
            }
        }
        for (Part part : largestFirst) {
            List<String> hosts = new ArrayList<>(part.placement().destination());
            // A part that has too many replicas drops those first.
            part.placement().destination().stream()
                    .filter(map.draining()::contains)
                    .skip(Math.max(0, hosts.size() - part.wantedCopies(map.redundancy())))
                    .forEach(_ -> hosts.add(place(part, keyBytes(part, loads), hosts, spareBytes)));
        }
    }

    private static String place(Part part, long bytes, List<String> hosts, Map<String, Long> spareBytes) {
        String roomiest = spareBytes.entrySet().stream()
                .filter(spare -> !hosts.contains(spare.getKey()) && spare.getValue() >= bytes)
                .max(Map.Entry.comparingByValue())
                .orElseThrow(() -> new SuretyException(
                        ErrorCode.CONFLICT,
                        "no other node would have heap for the " + Math.ceilDiv(bytes, 1 << 20) + " MiB of keys of "
                                + part.title() + "; add a node first, or give the smallest more memory"))
                .getKey();
        spareBytes.merge(roomiest, -bytes, Long::sum);
        return roomiest;
    }

    private static long keyBytes(Part part, Loads loads) {
        return part.placement().replicas().stream()
                .flatMap(node -> Stream.ofNullable(loads.replica(part, node)))
                .mapToLong(replica -> replica.weight().keyBytes())
                .max()
                .orElse(0);
    }
}
