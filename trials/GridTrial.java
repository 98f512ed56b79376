package io.surety.simulation;
import java.util.*;
final class GridTrial {
    public static void main(String[] a) {
      for (String mode : a[0].split(","))
        for (int node = a.length > 1 ? Integer.parseInt(a[1]) : 0; node < (a.length > 1 ? Integer.parseInt(a[1]) + 1 : 5); node++) {
            Grid grid = new Grid(1, 5);
            grid.declare("partitions: 5");
            grid.apply("""
              tasks:
                t:
                  sql: |
                    SELECT feeder, SUM(a) AS s, PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY a) AS p
                    FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) AS r
                    JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                  contract: {quality: exact, ceiling: 4s}
              """);
            grid.goLive(); grid.run(45);
            grid.simulation.runFor(Math.floorMod(50 - grid.simulation.nowMs(), 1000));
            if (a.length > 1) { var st = grid.cluster.status(0); System.out.println("STALL " + grid.simulation.nowMs() + " " + st.controller()); st.streams().forEach(s -> System.out.println(s.name() + s.partitions().stream().map(p -> p.leader() + p.replicas()).toList())); }
            long from = grid.simulation.nowMs() / 1000 - 3;
            for (int w = 0; w < 2; w++) {
              grid.cluster.machine(node).stallWorker(w, mode.equals("slow") ? 0 : 12_000);
              if (mode.equals("all")) for (int o = 0; o < 5; o++) if (o != node) grid.cluster.machine(o).stallWorker(w, 1_100);
            }
            if (mode.equals("pause") || mode.equals("slow")) grid.cluster.machine(node).pause(5_000);
            if (mode.equals("slow")) grid.cluster.machine(node).setTaskCostUs(30_000);
            if (mode.equals("freeze")) { grid.run(2); for (int o = 0; o < 5; o++) grid.cluster.machine(o).pause(2_100); }
            grid.run(20);
            System.out.println(mode + node + " " + grid.results("t", from, from + 15).stream().map(r -> Math.round(1000 * (r.get("decided_at").asDouble() - r.get("window_end").asLong() - 3))).toList());
        }
    }
}
