package io.surety.cli;

import io.surety.cli.http.ClusterApi;
import io.surety.cluster.api.ClusterStatus;
import io.surety.cluster.api.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Form running nodes, each on its own machine, into a cluster. Do it once.")
final class InitCommand implements Callable<Integer> {
    @Parameters(arity = "3..*", paramLabel = "URL", description = "Every node's HTTP address.")
    List<String> urls = List.of();

    @Option(names = "--single-machine", description = "For tests: let nodes on one machine count as separate machines.")
    boolean singleMachine;

    @Override
    public Integer call() throws InterruptedException {
        List<NodeAddress> nodes = new ArrayList<>();
        for (String url : urls) {
            ClusterStatus status = new ClusterApi(List.of(url)).status();
            if (status.cluster() != null) {
                throw new IllegalStateException(url + " already belongs to cluster " + status.cluster());
            }
            nodes.add(status.node());
        }
        new ClusterApi(urls.subList(0, 1)).form(nodes, singleMachine);
        System.out.println("Formed a cluster of "
                + String.join(", ", nodes.stream().map(NodeAddress::id).toList()) + ".");
        return 0;
    }
}
